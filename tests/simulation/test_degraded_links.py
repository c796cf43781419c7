"""Promise P5 at the default settings, when the site of a hub falls back to a 0.5 Mbit/s link."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Site
from tests.simulation.test_commit_gap import run_round_with_straggler, wait_for_closing_coordinator

SITES = (
    Site(2, 10.0, 30.0),
    Site(1, 50.0, 100.0),
    *[Site(2, 200.0, 200.0)] * 3,
    *[Site(1, 500.0, 500.0)] * 2,
)


@pytest.mark.parametrize(
    ("role", "direction", "phase"),
    [
        ("hub", "downlink", "upload"),
        ("hub", "uplink", "sum"),
        ("coordinator", "uplink", "upload"),
        ("coordinator", "downlink", "sum"),
        ("coordinator", "uplink", "spread"),
    ],
)
def test_round_includes_most_updates_in_time(role, direction, phase):
    with run_round_with_straggler(SITES, Settings(hub_count=3), chunk_count=80) as simulation:
        simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 10, "a coordinator")
        (host,) = simulation.find_hosts_with_role("coordinator")
        if phase != "upload":
            host = wait_for_closing_coordinator(simulation)
        if phase == "spread":
            simulation.run_until(lambda: host.peer.parts.follower.pulse.proposal, 60, "the proposal")
        if role == "hub":
            host = next(hub for hub in simulation.find_hosts_with_role("hub") if hub is not host)
        port = simulation.network.site_ports[simulation.config.site_indexes[host.id]]
        getattr(port, direction).set_rate(0.5)
        # One model needs 21 minutes on that downlink, which is outside promise P4.
        checkers = simulation.monitor.checkers
        checkers[:] = [checker for checker in checkers if direction == "uplink" or checker.name != "P4"]
    assert len(simulation.history.views[3].updates) > len(simulation.hosts) / 2
