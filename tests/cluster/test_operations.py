"""Follows the `sh` blocks of docs/operations.md on real processes under load, and checks the whole history."""

import re
import time
from contextlib import closing
from pathlib import Path

import msgspec

from hubfleet.audit.live import fetch_claims, run_audit
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.roster import Settings
from testbed.collection import read_final_states, read_ledger, save_models, wait_until_settled
from testbed.load import ApiLoad
from testbed.monitor import Monitor
from testbed.run_state import RunState
from testbed.scenario import Deadlines, FleetTable, LoadTable, Scenario
from testbed.verdict import check_history
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "operations.md"
SETTINGS = Settings(round_period=0.5, collect_timeout=4.0, heartbeat_interval=0.5)
EAST = ["east-1", "east-2"]


class Guide:
    """Runs the sections of the guide, and records which boxes are stopped for the history checker."""

    def __init__(self, fleet: OperatedFleet) -> None:
        self.fleet = fleet
        self.state = RunState(fleet)
        self.state.record_condition(stopped=frozenset(fleet.names))
        self.scripts = {
            section.partition("\n")[0]: "".join(blocks)
            for section in GUIDE_PATH.read_text().split("\n## ")
            if (blocks := re.findall(r"^```sh\n(.*?)^```$", section, re.DOTALL | re.MULTILINE))
        }
        self.unused_headings = set(self.scripts)

    def run_section(self, heading: str, box: str = "") -> str:
        self.unused_headings.discard(heading)
        return self.fleet.run_script(self.scripts[heading], BOX=box)

    def start(self, *names: str) -> None:
        self.state.record_condition(stopped=self.state.condition.stopped.difference(names))
        self.fleet.start(*names)

    def record_stop(self, name: str) -> None:
        self.state.record_condition(stopped=self.state.condition.stopped | {name})

    def wait_for_contributions(self, *names: str) -> None:
        """Wait until an update of each of names, for a base round from now on, is committed."""
        state, first_round = self.state, self.state.latest_round

        def have_all_contributed() -> bool:
            assert not state.history.errors
            views = map(
                self.fleet.clients["north-1"].get_round,
                range(first_round + 1, state.get_round("north-1") + 1),
            )
            return set(names) <= {
                update.peer for view in views for update in view.updates if update.base_round >= first_round
            }

        wait_until(have_all_contributed, f"{names} contribute")


def add_site(guide: Guide) -> None:
    guide.fleet.write_inventory("east.csv", EAST)
    assert "2 added" in guide.run_section("Add a site")
    guide.start(*EAST)
    guide.wait_for_contributions(*guide.fleet.names)


def remove_hub(guide: Guide) -> str:
    fleet, client = guide.fleet, guide.fleet.clients["north-1"]
    hub = wait_until(lambda: [name for name in client.get_status().hubs if name != "north-1"], "a hub")[0]
    assert "1 removed" in guide.run_section("Remove a box", hub)
    guide.record_stop(hub)
    guide.wait_for_contributions(*guide.state.list_responsive())
    assert fleet.clients[hub].get_overlay().links == []
    assert not any(hub in fleet.clients[name].get_overlay().links for name in guide.state.list_responsive())
    status = fleet.clients[hub].get_status()
    assert status.membership == "removed" or "removed" in status.denial_reason
    assert list(fetch_claims({hub: fleet.clients[hub]})[1]) == [hub]
    fleet.stop(hub)
    return hub


def replace_box(guide: Guide) -> None:
    fleet, box = guide.fleet, guide.state.list_responsive()[1]
    old_key = (fleet.get_peer_directory(box) / "peer.key").read_bytes()
    fleet.kill(box)
    guide.record_stop(box)
    assert "1 added, 1 removed" in guide.run_section("Replace a box", box)
    assert (fleet.get_peer_directory(box) / "peer.key").read_bytes() != old_key
    guide.start(box)
    guide.wait_for_contributions(box)


def restart_in_turn(guide: Guide) -> None:
    for name in guide.state.list_responsive():
        guide.fleet.stop(name)
        guide.record_stop(name)
        guide.start(name)
        guide.run_section("Restart every peer in turn", name)
        assert guide.fleet.clients[name].get_status().fence_reason is None


def test_guide_under_load(tmp_path):
    scenario = Scenario(fleet=FleetTable(parameter_count=20_000), load=LoadTable(training_seconds=0.3))
    load = ApiLoad(scenario)
    with closing(OperatedFleet(tmp_path, {"north": 3, "south": 2, "west": 1, "east": 2}, SETTINGS)) as fleet:
        guide = Guide(fleet)
        state, history = guide.state, guide.state.history
        try:
            founders = [name for name in fleet.names if name not in EAST]
            fleet.provision(founders, load.initial_model)
            guide.start(*founders)
            history.load_start_time = time.monotonic()
            Monitor(state).start()
            load.start(state)
            wait_until(lambda: state.latest_round >= 1, "the first round commits")
            guide.wait_for_contributions(*founders)

            add_site(guide)
            hub = remove_hub(guide)
            replace_box(guide)
            restart_in_turn(guide)
            assert "Renewed 7 of 7" in guide.run_section("Renew certificates")
            assert "new settings" in guide.run_section("Change the settings")
            members = state.list_responsive()
            guide.wait_for_contributions(*members)
            listing = guide.run_section("List the members")
        finally:
            state.load_stopped.set()
        assert not guide.unused_headings
        assert "Roster version 5" in listing and "7 members" in listing and hub not in listing
        assert fleet.clients[members[-1]].get_members().settings == msgspec.structs.replace(
            SETTINGS, collect_timeout=8.0, max_staleness=100
        )

        history.load_end_time = time.monotonic()
        load.update_submissions(state)
        fleet.names, fleet.clients = members, {name: fleet.clients[name] for name in members}
        wait_until_settled(state, load, Deadlines().settle)
        read_final_states(state)
        state.recording_stopped.set()
        history.end_time = time.monotonic()
        read_ledger(state)
        save_models(state, tmp_path / "models")
        report = run_audit(fleet.clients)
        roster = fleet.clients[members[0]].get_ledger().roster

    # The load does not know that a removed box refuses updates, and that its replacement refuses the old one's.
    history.violations = [
        item for item in history.violations if "removed from the roster" not in item.message
    ]
    views = [history.rounds[number] for number in sorted(history.rounds)]
    history.members_after_round = {
        view.round - 1: [roster.get_name(peer_id) for peer_id in list_bits(roster.get_electorate(view.round))]
        for view in views
    }
    history.violations += load.check_weights(
        history, views, lambda number: (tmp_path / "models" / str(number)).read_bytes()
    )
    verdict = check_history(history, Deadlines())
    assert (verdict["violations"], verdict["errors"]) == ([], [])
    assert (report.violations, report.skipped_peers) == ([], {})
    assert [*dict.fromkeys(view.peer_count for view in views)] == [6, 8, 7]
    assert sum(submission.update_id is not None for submission in history.submissions) > 4 * len(members)
