"""The steps of `hubfleet recover --yes` against simulated peers, while a rival run or a fault interferes."""

from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

import pytest

from hubfleet.cli import recover
from hubfleet.errors import ConflictError
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.recovery.participant import ReportStore
from hubfleet.recovery.plan import StoreReport
from hubfleet.recovery.status import install_recovery
from simulator.keyring import sign_as_admin
from simulator.recovery import create_freeze_order
from tests.simulation.test_outbound_only_sites import run_fleet
from tests.simulation.test_recovery import (
    collect_status,
    freeze_survivors,
    install_draft,
    is_suspended,
    open_simulation,
    recover_fleet,
    wait_for_rounds,
)
from tests.simulation.test_rival_recoveries import (
    allow_several_histories,
    correct_recovery,
    wait_until_voting,
)


class SimulatedCommand:
    """Is the AdminClient of the command. Each callback runs once."""

    def __init__(self, simulation, via, directory, monkeypatch):
        self.before_freeze = self.before_installation = self.during_delay = None
        self.freeze_count = 0
        self._simulation, self._via = simulation, via
        self._admin = SimpleNamespace(sign=sign_as_admin, path=directory)
        clock = SimpleNamespace(
            monotonic=lambda: simulation.now,
            time_ns=lambda: int(simulation.unix_time * 1e9),
            sleep=self._sleep,
        )
        monkeypatch.setattr(recover, "time", clock)
        monkeypatch.setattr(
            recover, "secrets", SimpleNamespace(token_bytes=simulation.create_rng("ids").randbytes)
        )
        self._preview = RecoveryDraft(self.get_recovery_status(0), [])

    def run_attempts(self):
        return recover._run_recovery(self, self._admin, self._preview, [], self._admin.path, False)[0]

    def _run_callback(self, name, *arguments):
        if callback := getattr(self, name):
            setattr(self, name, None)
            callback(*arguments)

    def _sleep(self, seconds):
        self._run_callback("during_delay")
        self._simulation.run_for(seconds)

    def get_recovery_status(self, first_verified_round):
        return collect_status(self._simulation, self._via)

    def freeze_survivors(self, order):
        self.freeze_count += 1
        self._run_callback("before_freeze", order)
        return collect_status(self._simulation, self._via, order)

    def install_recovery(self, installation):
        self._run_callback("before_installation")
        return self._simulation.call_peer(
            self._via, lambda peer: install_recovery(peer.components, installation)
        )


@contextmanager
def lose_majority():
    with open_simulation(*[1] * 9) as simulation:
        allow_several_histories(simulation)
        for host in simulation.hosts[4:]:
            host.kill()
        simulation.run_for(20.0)
        yield simulation, simulation.hosts[:4]


def deliver_order(simulation, host, order):
    request = ReportStore(order, host.ledger.round, host.ledger.record.hash)
    simulation.call_peer(
        host, lambda peer: peer.components.context.messenger.call(host.id, request, StoreReport)
    )
    assert is_suspended(host)


@pytest.mark.parametrize("frozen_index", [1, 2], ids=["the asked peer", "another peer"])
def test_command_ends_its_freeze_of_a_peer_after_a_rival_has_recovered_the_others(
    frozen_index, tmp_path, monkeypatch
):
    with lose_majority() as (simulation, survivors):
        command = SimulatedCommand(simulation, survivors[1], tmp_path, monkeypatch)
        rival = freeze_survivors(simulation, survivors[0], clock_offset=-60.0)
        assert rival[0].recovery_status.plan.source != survivors[frozen_index].id

        def install_rival(order):
            deliver_order(simulation, survivors[frozen_index], order)
            install_draft(simulation, survivors[0], *rival)
            simulation.run_for(5.0)

        command.before_freeze = install_rival

        draft = command.run_attempts()

        assert draft.parent.epoch == rival[1].epoch and not draft.edit.removed
        wait_until_voting(simulation, survivors)


def test_command_ends_the_freeze_of_a_rival_that_has_failed(tmp_path, monkeypatch):
    with lose_majority() as (simulation, survivors):
        command = SimulatedCommand(simulation, survivors[1], tmp_path, monkeypatch)
        command.before_installation = lambda: freeze_survivors(simulation, survivors[0], clock_offset=60.0)

        command.run_attempts()

        wait_until_voting(simulation, survivors)


def test_command_leaves_the_recovery_to_a_rival_with_a_higher_epoch(tmp_path, monkeypatch):
    with lose_majority() as (simulation, survivors):
        command, rivals = SimulatedCommand(simulation, survivors[1], tmp_path, monkeypatch), []
        command.before_installation = lambda: rivals.append(freeze_survivors(simulation, survivors[0], 60.0))

        def install_rival_during_the_next_delay():
            command.during_delay = lambda: install_draft(simulation, survivors[0], *rivals[0])

        command.during_delay = install_rival_during_the_next_delay

        with pytest.raises(ConflictError, match="needs no recovery any more"):
            command.run_attempts()

        assert command.freeze_count == 1
        wait_until_voting(simulation, survivors)


@pytest.mark.parametrize("has_returned", [True, False])
def test_survivor_that_misses_the_freeze_is_awaited_and_never_removed(has_returned, tmp_path, monkeypatch):
    with lose_majority() as (simulation, survivors):
        command = SimulatedCommand(simulation, survivors[0], tmp_path, monkeypatch)
        command.before_freeze = lambda order: survivors[-1].kill()
        command.during_delay = survivors[-1].start if has_returned else None

        with (
            nullcontext()
            if has_returned
            else pytest.raises(ConflictError, match="peer p3 answered the survey")
        ):
            command.run_attempts()

        assert survivors[-1].id in survivors[0].ledger.roster.by_id
        if has_returned:
            wait_until_voting(simulation, survivors)


def test_one_recovery_ends_a_rival_freeze_that_only_the_frozen_peers_site_knows_of():
    with run_fleet((2, 2, 2), (2,)) as simulation:
        simulation.monitor.checkers.clear()
        allow_several_histories(simulation)
        frozen = simulation.hosts[-1]
        frozen.gets_seeds = False
        minority, majority = [*simulation.hosts[:2], frozen], simulation.hosts[2:-1]
        cut_id = simulation.partition(minority, majority)
        simulation.run_for(60.0)
        wait_for_rounds(simulation, minority, recover_fleet(simulation, minority[0]).parent.round + 2)
        for host in minority[:2]:
            host.kill()
        simulation.run_for(60.0)
        rows = [InventoryRow(name, "new", f"{name}.invalid:1") for name in ("x", "y")]
        order = create_freeze_order(
            simulation, RecoveryDraft(collect_status(simulation, frozen), rows), 3600.0
        )
        deliver_order(simulation, frozen, order)
        simulation.heal_partition(cut_id)
        simulation.run_for(60.0)

        correct_recovery(simulation, majority)

        wait_until_voting(simulation, [*majority, frozen])


def test_repeated_attempt_removes_no_majority_that_has_committed_since_the_survey(tmp_path, monkeypatch):
    with open_simulation(*[1] * 9) as simulation:
        allow_several_histories(simulation)
        minority, majority = simulation.hosts[:4], simulation.hosts[4:]
        cut_id = simulation.partition(minority, majority)
        simulation.run_for(20.0)
        command = SimulatedCommand(simulation, minority[0], tmp_path, monkeypatch)

        def reconnect_briefly(order):
            simulation.heal_partition(cut_id)
            simulation.wait_for_round(order.last_round + 2, minority)
            simulation.partition(minority, majority)
            simulation.run_for(20.0)

        command.before_freeze = reconnect_briefly

        with pytest.raises(ConflictError, match="would be removed may be running"):
            command.run_attempts()

        assert all(len(host.ledger.roster.members) == 9 for host in minority)
