"""`hubfleet recover` in virtual time, with the majority lost at chosen and at random instants.

A recovery may abandon rounds, which the checkers of P1 to P5 forbid, so these tests state their own rules.
"""

import hashlib
import os
import random
from collections import Counter
from contextlib import contextmanager

import msgspec
import pytest

from hubfleet.errors import ConflictError
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.recovery.status import collect_recovery_status, install_recovery
from simulator import Host, Simulation, store
from simulator.keyring import sign_as_admin
from simulator.membership import RosterVersion
from simulator.recovery import create_freeze_order
from tests.simulation.test_scenarios import create_config, start_fleet

SEED_COUNT = int(os.environ.get("HUBFLEET_RECOVERY_SEED_COUNT", 8))


@contextmanager
def open_simulation(*site_sizes, seed=0):
    with Simulation(create_config(*site_sizes), seed) as simulation:
        start_fleet(simulation, 3)
        simulation.monitor.checkers.clear()
        yield simulation


def collect_status(simulation, via, order=None):
    async def request_status(peer):
        await peer.wait_for_start()
        return await collect_recovery_status(peer.components, peer.genesis, order)

    return simulation.call_peer(via, request_status)


def freeze_survivors(simulation, via, clock_offset=0.0):
    preview = RecoveryDraft(collect_status(simulation, via), [])
    order = create_freeze_order(simulation, preview, clock_offset)
    return RecoveryDraft(collect_status(simulation, via, order), [], preview.recovery_status), order


def install_draft(simulation, via, draft, order):
    installation = draft.create_installation(order, sign_as_admin, {})
    hosts = tuple(simulation.all_hosts[peer_id] for peer_id in draft.recovery_status.plan.survivors)
    simulation.membership.pending[installation.request.change.data] = RosterVersion(
        hosts, simulation.settings
    )
    return simulation.call_peer(via, lambda peer: install_recovery(peer.components, installation))


def recover_fleet(simulation, via, clock_offset=0.0):
    draft, order = freeze_survivors(simulation, via, clock_offset)
    assert install_draft(simulation, via, draft, order) == draft.parent.round + 1
    return draft


def is_suspended(host):
    status = host.get_status()
    assert not status.suspension_reason or (status.round, status.is_voter) == (None, False)
    return status.suspension_reason is not None


def wait_until_suspended(simulation, hosts, timeout=120):
    simulation.run_until(lambda: all(map(is_suspended, hosts)), timeout, f"the suspension of {hosts}")


def get_vote(host):
    return host.peer.components.state.acceptor.vote


def wait_for_rounds(simulation, hosts, round_number):
    simulation.run_until(
        lambda: all((host.get_status().round or 0) >= round_number for host in hosts),
        600,
        "the survivors' rounds",
    )


def verify_history(simulation, survivors, draft):
    """Return the rounds that survive, after checking that all survivors serve one chain with no repeated update."""
    last_round = draft.parent.round + 5
    wait_for_rounds(simulation, survivors, last_round)
    views = {}
    for number in set(range(last_round + 1)).difference(draft.recovery_status.plan.missing_rounds):
        for host in survivors:
            view = simulation.call_peer(host, lambda peer, number=number: peer.get_round(number))
            assert views.setdefault(number, view).record_hash == view.record_hash
        model = simulation.call_peer(survivors[-1], lambda peer, number=number: peer.get_model(number))
        assert hashlib.sha256(model).hexdigest() == views[number].model_hash
    assert all(views[n].parent_hash == views[n - 1].record_hash for n in views if n - 1 in views)
    keys = Counter((update.peer, update.base_round) for view in views.values() for update in view.updates)
    assert max(keys.values()) == 1
    return views


def lose_majority_after_votes(simulation):
    """Cut the first 3 of 7 hosts off once they have voted, and before they learn of the commit."""
    survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
    round_number = simulation.history.latest_round + 1
    for host in survivors:
        context = host.peer.components.context
        context.may_adopt = lambda ledger: ledger.round < round_number
    simulation.wait_for_round(round_number, lost)
    simulation.run_until(lambda: any(map(get_vote, survivors)), 5, "a survivor's vote")
    for host in simulation.hosts:
        host.lose_power()
    for host in survivors:
        host.start()
    simulation.run_for(5.0)
    assert {host.ledger.round for host in survivors} == {round_number - 1}
    return survivors, round_number


def test_round_that_only_the_lost_peers_saw_committed_is_kept_through_a_vote():
    with open_simulation(3, 2, 2) as simulation:
        survivors, round_number = lose_majority_after_votes(simulation)
        announced = simulation.history.views[round_number]

        draft = recover_fleet(simulation, survivors[0])

        views = verify_history(simulation, survivors, draft)
        assert announced.updates and views[round_number].record_hash == announced.record_hash
        assert [number for number, view in views.items() if view.is_recovered] == [
            round_number,
            round_number + 1,
        ]
        state = simulation.call_peer(
            survivors[2], lambda peer: peer.get_update(announced.updates[0].update_id)
        )
        assert (state.state, state.round) == ("committed", round_number)


def test_training_continues_from_an_older_model_if_the_latest_is_damaged_everywhere():
    with open_simulation(*[1] * 7) as simulation:
        survivors, round_number = simulation.hosts[:3], simulation.history.latest_round
        for host in simulation.hosts:
            host.kill()
        for host in survivors:
            for path in store.get_model_paths(
                round_number, simulation.history.reports[round_number].model_hash
            ):
                if host.disk.files.find_inode(path):
                    host.flip_bit(path)
            host.overwrite_stable_path(b"damaged")
            host.start()
        simulation.run_for(20.0)

        draft = recover_fleet(simulation, survivors[0])

        plan = draft.recovery_status.plan
        assert (plan.model_round, plan.missing_rounds, plan.intact) == (round_number - 1, [round_number], [])
        views = verify_history(simulation, survivors, draft)
        assert views[round_number + 1].model_hash == views[round_number - 1].model_hash


def test_frozen_survivor_ignores_a_returning_majority_across_a_restart():
    with open_simulation(*[1] * 9) as simulation:
        survivors, lost = simulation.hosts[:4], simulation.hosts[4:]
        for host in lost:
            host.kill()
        simulation.run_for(20.0)
        draft, order = freeze_survivors(simulation, survivors[0])
        straggler = next(host for host in survivors[1:] if host.id != draft.recovery_status.plan.source)
        others = [host for host in survivors if host is not straggler]
        straggler.lose_power()
        simulation.partition(others, [straggler, *lost])
        frozen_round = straggler.ledger.round

        for host in (straggler, *lost):
            host.start()
        wait_for_rounds(simulation, lost, frozen_round + 12)
        install_draft(simulation, survivors[0], draft, order)

        assert (straggler.ledger.round, straggler.get_status().is_voter) == (frozen_round, False)
        simulation.heal_all()
        views = verify_history(simulation, survivors, draft)
        simulation.run_until(lambda: straggler.get_status().is_voter, 60, "the straggler to vote")
        wait_until_suspended(simulation, lost)
        assert views[draft.parent.round + 1].is_recovered


def test_freeze_order_is_refused_unsigned_and_ignored_when_replayed():
    with open_simulation(*[1] * 7) as simulation:
        survivors = simulation.hosts[:3]
        with pytest.raises(ConflictError, match="needs no recovery"):
            freeze_survivors(simulation, survivors[0])
        for host in simulation.hosts[3:]:
            host.kill()
        simulation.run_for(20.0)
        order = create_freeze_order(simulation, RecoveryDraft(collect_status(simulation, survivors[0]), []))
        with pytest.raises(ConflictError):
            collect_status(simulation, survivors[0], msgspec.structs.replace(order, last_round=2**40))
        assert not any(is_suspended(host) or host.get_status().fence_reason for host in survivors)
        draft = recover_fleet(simulation, survivors[0])
        verify_history(simulation, survivors, draft)

        assert len(collect_status(simulation, survivors[1], order).plan.unfrozen) == 3

        assert not any(is_suspended(host) or host.get_status().fence_reason for host in survivors)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_recovery_at_a_random_instant_with_crashing_survivors(seed):
    rng = random.Random(seed)
    with open_simulation(*rng.choice([(3, 2, 2), [1] * 9, (6, 4, 1)]), seed=seed) as simulation:
        survivors = rng.sample(simulation.hosts, simulation.quorum_size - 1)
        lost = simulation.list_other_hosts(survivors)
        simulation.run_for(rng.uniform(0, 10))
        if rng.random() < 0.7:  # Votes are in flight for a small part of a round.
            simulation.run_until(lambda: any(map(get_vote, simulation.hosts)), 600, "a vote")
        for host in lost:
            host.lose_power()
        if rng.random() < 0.5:
            survivors[-1].wipe_disk()
            survivors[-1].start()
        simulation.run_for(20.0)
        reported = dict(simulation.history.views)
        votes = {get_vote(host).record_hash.hex() for host in survivors if get_vote(host)}
        kept_round = max(host.ledger.round for host in survivors)
        acknowledged = {
            path.rpartition("/")[2] for host in survivors for path in host.disk.files.get_files()
            if path.startswith(store.get_update_path(""))
        }.intersection(simulation.monitor.exactly_once.acknowledgements)  # fmt: skip

        if rng.random() < 0.5:  # The operator is interrupted after the freeze.
            freeze_survivors(simulation, rng.choice(survivors))
            rng.choice((Host.kill, Host.lose_power))(victim := rng.choice(survivors))
            victim.start()
            simulation.run_for(1.0)
        draft = recover_fleet(simulation, rng.choice(survivors))
        simulation.run_for(rng.uniform(0, 0.3))
        for host in rng.sample(survivors, 2):
            host.lose_power()
            host.start()
        returning = lost if rng.random() < 0.5 else []
        for host in returning:
            host.start()

        views = verify_history(simulation, survivors, draft)
        for number, view in reported.items():
            if number in views and (number <= kept_round or view.record_hash in votes):
                assert views[number].record_hash == view.record_hash
        for update_id in acknowledged:
            assert (
                simulation.call_peer(survivors[0], lambda peer, item=update_id: peer.get_update(item)).state
                == "committed"
            )
        wait_until_suspended(simulation, returning)


@pytest.mark.parametrize("seed", range(3))
def test_wiped_member_does_not_adopt_the_rounds_of_a_suspended_majority(seed):
    with open_simulation(*[1] * 9, seed=seed) as simulation:
        survivors, lost = simulation.hosts[:4], simulation.hosts[4:]
        simulation.partition(survivors, lost)
        wait_for_rounds(simulation, lost, simulation.history.latest_round + 8)
        draft = recover_fleet(simulation, survivors[0])
        simulation.heal_all()
        wait_until_suspended(simulation, lost)
        wiped = survivors[-1]

        wiped.wipe_disk()
        simulation.partition([wiped], survivors[:-1])
        wiped.start()
        simulation.run_for(20.0)

        assert wiped.ledger.round == 0
        simulation.heal_all()
        verify_history(simulation, survivors, draft)


def lose_majority_of_nine(simulation):
    """Return the 4 survivors, which is one more than a recovery needs."""
    for host in simulation.hosts[4:]:
        host.lose_power()
    return simulation.hosts[:4]


def test_survivor_that_misses_one_request_timeout_is_not_listed_as_lost():
    with open_simulation(*[1] * 9) as simulation:
        survivors = lose_majority_of_nine(simulation)
        survivors[-1].pause()

        async def start_status_request(peer):
            return peer.components.context.tasks.spawn(
                collect_recovery_status(peer.components, peer.genesis, None)
            )

        task = simulation.call_peer(survivors[0], start_status_request)
        simulation.run_for(1.5 * simulation.settings.request_timeout)
        survivors[-1].resume()
        simulation.run_until(task.done, 60, "the survey")
        assert task.result().plan.survivors == [host.id for host in survivors]


def test_survivor_that_misses_the_freeze_is_not_removed():
    with open_simulation(*[1] * 9) as simulation:
        survivors = lose_majority_of_nine(simulation)
        preview = RecoveryDraft(collect_status(simulation, survivors[0]), [])
        survivors[-1].pause()
        recovery_status = collect_status(simulation, survivors[0], create_freeze_order(simulation, preview))
        with pytest.raises(ConflictError, match=f"peer {survivors[-1].name} answered the survey"):
            RecoveryDraft(recovery_status, [], preview.recovery_status)

        survivors[-1].resume()
        draft = recover_fleet(simulation, survivors[0])
        assert draft.survivor_count == len(survivors)
        verify_history(simulation, survivors, draft)
