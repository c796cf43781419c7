"""A path with a wrong MTU passes liveness checks and offers, but no update or model."""

import io
from contextlib import suppress

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.transport.black_holes import PADDING, Probe
from simulator import Simulation, Site
from simulator.runner import run_seed
from tests.simulation.fleets import create_config, run_to_round


@pytest.mark.parametrize("seed", range(3_000_000, 3_000_008))
def test_random_faults_with_black_holes_violate_no_promise(seed):
    result = run_seed(seed, (5, 20), has_black_holes=True)
    assert result.violation is None
    assert "drop_large_frames" in result.faults


@pytest.mark.parametrize("fault", ["own-pause", "remote-pause", "outage", "black-hole"])
def test_interruption_of_a_diagnosis_is_no_black_hole(fault):
    config, timeline = create_config((Site(1, 100.0, 100.0),) * 3, settings=Settings()), io.StringIO()
    with Simulation(config, 0, timeline, True) as simulation:
        run_to_round(simulation, 1)
        host, remote, _ = simulation.hosts
        messenger = host.peer.components.context.messenger
        host.loop.run_callback(messenger.black_holes._start_diagnosis, remote.id, None)
        while not any(connection.has_small_packets for connection in messenger._channels):
            simulation.run_for(0.001)

        if paused_host := {"own-pause": host, "remote-pause": remote}.get(fault):
            paused_host.pause()
        else:
            simulation.partition([host], [remote], is_black_hole=fault == "black-hole")
        simulation.run_for(7.0 if fault == "black-hole" else 5.1)
        simulation.heal_all()
        simulation.run_for(10.0)

        assert ("check the MTU" in timeline.getvalue()) == (fault == "black-hole")


IS_DETECTED_LATE = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a diagnosis takes 11 sequential round trips"
)


@pytest.mark.parametrize(
    ("round_trip_time", "timeout"),
    [(0.05, 12), (0.3, 12), (0.5, 14), pytest.param(0.5, 12, marks=IS_DETECTED_LATE)],
)
def test_black_hole_is_detected_in_about_10_seconds(round_trip_time, timeout):
    sites, timeline = (Site(1, 100.0, 100.0, round_trip_time=round_trip_time),) * 3, io.StringIO()
    with Simulation(create_config(sites, settings=Settings()), 0, timeline, True) as simulation:
        run_to_round(simulation, 1)
        host, remote, _ = simulation.hosts
        context = host.peer.components.context

        async def send_large_request():
            with suppress(OSError):
                await context.messenger.call(remote.id, Probe(2 * PADDING), bytes)

        simulation.partition([host], [remote], is_black_hole=True)
        host.loop.run_callback(lambda: context.tasks.spawn(send_large_request()))

        simulation.run_until(lambda: "check the MTU" in timeline.getvalue(), timeout, "the detection")
