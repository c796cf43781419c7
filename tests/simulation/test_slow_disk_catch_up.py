"""A peer whose disk needs longer than a round for each record still follows the fleet (promise P4)."""

import asyncio
import io

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import create_config, run_to_round


@pytest.mark.parametrize("write_seconds", [4.0, 6.0])
def test_peer_with_a_slow_disk_reports_and_publishes_its_rounds_in_time(write_seconds):
    settings, timeline = Settings(round_period=3.0, collect_timeout=2.0), io.StringIO()
    config = create_config((Site(4, 100.0, 100.0),) * 3, settings=settings, training_time=0.1)
    with Simulation(config, 0, timeline, True) as simulation:
        run_to_round(simulation, 2)
        host, commit_times = simulation.hosts[-1], {}
        host.disk.min_latency = write_seconds
        for _ in range(120):
            simulation.run_for(1.0)
            for number in range(simulation.history.latest_round + 1):
                commit_times.setdefault(number, simulation.now)
            assert simulation.now - commit_times.get(host.get_status().round + 1, simulation.now) <= 60

        assert "cannot publish" not in timeline.getvalue()


def test_round_is_kept_until_the_state_file_that_names_it_is_written(monkeypatch):
    settings, timeline = Settings(round_period=3.0, collect_timeout=2.0), io.StringIO()
    config = create_config((Site(4, 100.0, 100.0),) * 3, settings=settings, training_time=0.1)
    with Simulation(config, 0, timeline, True) as simulation:
        run_to_round(simulation, 2)
        disk = simulation.hosts[-1].disk
        run_on_disk = disk.run

        async def delay_state_write(function):
            if getattr(function, "__name__", "") == "write_state":
                await asyncio.sleep(15.0)
            return await run_on_disk(function)

        monkeypatch.setattr(disk, "run", delay_state_write)
        simulation.run_for(120.0)

        assert simulation.hosts[-1].get_status().round < simulation.history.latest_round - 3
        assert "cannot publish" not in timeline.getvalue()
