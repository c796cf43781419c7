"""Each planted bug is caught by the named checker, in a scenario that passes without the bug."""

import asyncio
import errno
from contextlib import nullcontext

import pytest

from hubfleet.aggregation import admission
from hubfleet.consensus.state import DurableState
from hubfleet.consensus.voter import Voter
from hubfleet.coordinator.round import Round
from hubfleet.coordinator.round_driver import RoundDriver
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import parse_update_key
from hubfleet.ledger.roster import Roster, Settings
from hubfleet.ledger.settled import SettledKeys
from hubfleet.model import arithmetic
from hubfleet.peer.peer import Peer
from hubfleet.store.round_store import RoundStore
from simulator import FleetConfig, Simulation, Violation, create_sites
from simulator.disk import VirtualDisk
from simulator.filesystem import make_os_error
from tests.simulation import test_key_closing
from tests.simulation.test_membership import run_fleet, run_rounds

SETTINGS = Settings(round_period=0.0, collect_timeout=15.0, hub_count=5)


def plant_proposal_on_the_first_report(monkeypatch):
    add_candidate_progress = Round._add_candidate_progress

    def count_report_as_quorum(round_state, *arguments):
        add_candidate_progress(round_state, *arguments)
        if candidate := round_state._candidate:
            candidate.results = dict.fromkeys(candidate.results, round_state._roster.bitmap)

    monkeypatch.setattr(Round, "_add_candidate_progress", count_report_as_quorum)


def plant_vote_before_model_is_stored(monkeypatch):
    plant_proposal_on_the_first_report(monkeypatch)  # Otherwise a quorum has the model before any vote.
    monkeypatch.setattr(Voter, "_may_vote", lambda self, heartbeat, proposal: self._may_accept(heartbeat))


def plant_missing_fsync(monkeypatch, method_name, path_prefix):
    sync = getattr(VirtualDisk, method_name)
    monkeypatch.setattr(
        VirtualDisk,
        method_name,
        lambda disk, path: None if path.startswith(path_prefix) else sync(disk, path),
    )


def plant_missing_model_fsync(monkeypatch):
    plant_missing_fsync(monkeypatch, "sync_file", "rounds/")


def plant_missing_update_directory_fsync(monkeypatch):
    plant_missing_fsync(monkeypatch, "sync_directory", "updates")


def plant_missing_state_fsync(monkeypatch):
    plant_missing_fsync(monkeypatch, "sync_file", "state")


def plant_missing_ledger_check(monkeypatch):
    monkeypatch.setattr(SettledKeys, "add", lambda self, *arguments: self)


def plant_expiry_with_the_window(monkeypatch):
    add_updates = SettledKeys.add
    monkeypatch.setattr(SettledKeys, "add", lambda *arguments: add_updates(*arguments).to_legacy())


def plant_quorum_of_hubs(monkeypatch):
    monkeypatch.setattr(Roster, "quorum_size", property(lambda roster: roster.hub_count // 2 + 1))


def plant_missing_fence(monkeypatch):
    monkeypatch.setattr(DurableState, "set_fence", lambda self, reason, timeline_id=b"": None)


def plant_pruning_before_confirmation(monkeypatch):
    build_record = Ledger.build_record

    def count_every_round_as_archived(ledger, model, **fields):
        return build_record(ledger, model, **fields | {"archived_round_count": ledger.round + 1})

    monkeypatch.setattr(Ledger, "build_record", count_every_round_as_archived)
    # The check of the replicas before a deletion is a second confirmation.
    monkeypatch.setattr("hubfleet.archive.archive.Archive._must_check_replicas", lambda *_: False)


def plant_doubled_coefficients(monkeypatch):
    """Every peer has the same wrong formula, so their checks of each other pass."""
    compute_coefficients = admission.compute_coefficients
    monkeypatch.setattr(
        admission,
        "compute_coefficients",
        lambda *arguments: [(2 * first, 2 * second) for first, second in compute_coefficients(*arguments)],
    )


def plant_delta_applied_twice(monkeypatch):
    add_values = arithmetic.add_values
    monkeypatch.setattr(
        arithmetic, "add_values", lambda base, delta, *args: add_values(base, 2 * delta, *args)
    )


def plant_missing_catch_up(monkeypatch):
    get_reported = Peer._get_reported

    def report_first_round_only(peer):
        if peer._context.peer_id != 0:
            return get_reported(peer)
        peer.first_reported = getattr(peer, "first_reported", None) or get_reported(peer)
        return peer.first_reported

    monkeypatch.setattr(Peer, "_get_reported", report_first_round_only)


def plant_missing_coordinator(monkeypatch):
    monkeypatch.setattr(RoundDriver, "_may_lead", lambda self: False)


def run_without_faults(simulation):
    simulation.wait_for_round(3, simulation.hosts)


def run_power_losses(simulation):
    for round_number in range(1, 4):
        simulation.wait_for_round(round_number, simulation.hosts)
        for host in simulation.hosts:
            host.lose_power()
        simulation.start_all()


def run_even_split(simulation):
    simulation.wait_for_round(1, simulation.hosts)
    simulation.partition(simulation.hosts[:4], simulation.hosts[4:])
    simulation.run_for(120.0)


def run_wipe_of_the_only_shared_voter(simulation):
    """Two majorities share one peer, which is wiped after the first majority has committed without the other."""
    first_side, shared, second_side = simulation.hosts[:4], simulation.hosts[4], simulation.hosts[5:]
    simulation.wait_for_round(1, simulation.hosts)
    simulation.partition(first_side, second_side)
    cut_id = simulation.partition([shared], second_side)
    simulation.wait_for_round(2, [*first_side, shared])
    shared.wipe_disk()
    simulation.partition([shared], first_side)
    simulation.heal_partition(cut_id)
    shared.start()
    simulation.run_for(120.0)


def run_failing_archive_writes(simulation):
    def refuse_archive_rename(disk, source, target):
        if target.startswith("archive/"):
            raise make_os_error(errno.EIO, target)
        rename(disk, source, target)

    rename = VirtualDisk.rename
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(VirtualDisk, "rename", refuse_archive_rename)
        simulation.wait_for_round(8, simulation.hosts)


def run_slow_model_writes(simulation):
    """A majority stores each model 2 s after the other peers."""

    async def save_model_late(store, *arguments):
        await asyncio.sleep(
            2.0 * any(asyncio.get_running_loop() is host.loop for host in simulation.hosts[3:])
        )
        await save_model(store, *arguments)

    save_model = RoundStore.save_model
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(RoundStore, "save_model", save_model_late)
        simulation.wait_for_round(3, simulation.hosts)


def run_scenario(scenario, checker_name=None):
    """Run scenario on 9 peers, with only the checker checker_name if one is given."""
    with Simulation(FleetConfig(create_sites(3, 2, 2, 1, 1), SETTINGS)) as simulation:
        checkers = simulation.monitor.checkers
        checkers[:] = [checker for checker in checkers if checker_name in (None, checker.name)]
        simulation.start_all()
        scenario(simulation)
        simulation.finish()
        return simulation.history.latest_round


CASES = [
    (plant_vote_before_model_is_stored, run_slow_model_writes, "P2", "is durable only on|ever stored it"),
    (plant_missing_model_fsync, run_without_faults, "P2", "is durable only on"),
    (plant_missing_update_directory_fsync, run_without_faults, "P3", "was acknowledged at"),
    (plant_missing_state_fsync, run_power_losses, "fencing", "is fenced with an undamaged store"),
    (plant_missing_ledger_check, run_without_faults, "P3", "under the same key"),
    (plant_quorum_of_hubs, run_even_split, "P1", "not a quorum"),
    (plant_missing_fence, run_wipe_of_the_only_shared_voter, "fencing", "is a voter at round"),
    (plant_missing_fence, run_wipe_of_the_only_shared_voter, "P1", "round 2 is .* on p., and .* on p."),
    (plant_pruning_before_confirmation, run_failing_archive_writes, "P2", "removes rounds/"),
    (plant_doubled_coefficients, run_without_faults, "P3", "weight .* of round 1 is"),
    (plant_missing_catch_up, run_without_faults, "P4", "p0, connected since"),
    (plant_missing_coordinator, run_without_faults, "P5", "no commit since"),
]


@pytest.mark.parametrize(("plant_bug", "scenario", "checker_name", "message_pattern"), CASES)
def test_planted_bug_is_caught(monkeypatch, plant_bug, scenario, checker_name, message_pattern):
    plant_bug(monkeypatch)
    with pytest.raises(Violation, match=message_pattern) as caught:
        run_scenario(scenario, checker_name)
    assert caught.value.checker == checker_name


@pytest.mark.parametrize("has_bug", [False, True])
def test_expiry_of_an_update_whose_owner_keeps_its_store_is_caught(monkeypatch, has_bug):
    if has_bug:
        plant_expiry_with_the_window(monkeypatch)
    with (
        pytest.raises(Violation, match="is still not included") if has_bug else nullcontext(),
        run_fleet(2, 3, 2, settings=test_key_closing.SETTINGS, training_time=0.5) as simulation,
    ):
        owner, _, update_id = test_key_closing.defer_update_on_pair(simulation)
        # That update bypasses the workload, which reports all others to the checker.
        history, (_, base_round) = simulation.history, parse_update_key(update_id)
        submission = history.submissions[owner.name, base_round][-1]
        simulation.monitor.exactly_once.check_acknowledgement(submission, update_id, history.latest_round)
        run_rounds(simulation, 5)


def test_delta_that_every_peer_applies_twice_commits_nothing(monkeypatch):
    plant_delta_applied_twice(monkeypatch)
    with Simulation(FleetConfig(create_sites(3, 2, 2, 1, 1), SETTINGS)) as simulation:
        for host in simulation.hosts:
            host.has_had_hardware_fault = True
        simulation.start_all()
        simulation.run_for(120.0)
        assert any(host.peer.components.context.faults.list_faulty_peers() for host in simulation.hosts)
        assert not any(view.updates for view in simulation.history.views.values())


def test_voters_alone_keep_p2_if_the_coordinator_proposes_too_early(monkeypatch):
    plant_proposal_on_the_first_report(monkeypatch)
    assert run_scenario(run_slow_model_writes) >= 3


@pytest.mark.parametrize("scenario", dict.fromkeys(case[1] for case in CASES))
def test_scenario_passes_without_the_bug(scenario):
    assert run_scenario(scenario) >= 3
