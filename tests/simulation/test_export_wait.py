"""Only a fleet with a slow majority site keeps a round open for the export of its parent, and `status` says so."""

from contextlib import contextmanager

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.monitoring.test_diagnosis import MonitoredFleet
from tests.simulation.fleets import create_config


@contextmanager
def run_without_fast_downloads(slow_sizes, monkeypatch):
    """Yield a fleet whose two fast peers have received no round for 40 s."""
    sites = (*(Site(size, 15.0, 15.0) for size in slow_sizes), Site(1, 100.0, 100.0), Site(1, 100.0, 100.0))
    config = create_config(sites, settings=Settings(5.0, 10.0), training_time=1.0, dense_value_count=100_000)
    with Simulation(config) as simulation:
        fleet = MonitoredFleet(simulation)
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        simulation.monitor.checkers[:] = [item for item in simulation.monitor.checkers if item.name != "P4"]
        for host in simulation.hosts[-2:]:
            monkeypatch.setattr(host.peer.components.disseminator, "_request_chunks", lambda download: None)
        simulation.run_for(40)
        yield fleet


def test_slow_sites_without_a_majority_close_by_the_collect_timeout(monkeypatch):
    with run_without_fast_downloads((2, 2, 2), monkeypatch) as fleet:
        round_number = fleet.simulation.history.latest_round

        fleet.simulation.run_for(120)

        assert fleet.simulation.history.latest_round >= round_number + 8


def test_status_names_the_wait_of_a_slow_majority(monkeypatch):
    with run_without_fast_downloads((6,), monkeypatch) as fleet:
        summaries = [item for item in fleet.sample_summaries(fleet.hosts[:6]) if "closes within 0 s" in item]

        assert summaries
        assert all("up to 1 min 0 s after its opening" in item and "site s0" in item for item in summaries)
