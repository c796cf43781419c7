"""Promise P4 beside whatever else takes a site's link or its time: a commit, a pin, symbols and round trips."""

import contextlib
import math
from types import SimpleNamespace

import pytest

from hubfleet.ledger.roster import ALL_SITES, Precision, Settings
from simulator import Simulation, Site
from simulator.deltas import create_delta
from simulator.faults.replacements import create_model
from simulator.large_fleet import scale_flow_control
from simulator.scenarios.table.common import create_config
from simulator.traffic import record_transfers
from tests.simulation.test_controls import wait_for_served_round

MODEL_BYTES = 8e6


@contextlib.contextmanager
def run_fleet(
    site_size, download_seconds, settings, other_count=6, roster_rate_factor=1.0, seed=0, **options
):
    """Yield a fleet at round 1, the peers of its slow site, and the others."""
    slow_site = Site(
        site_size, 100.0, 8 * MODEL_BYTES / 1e6 / download_seconds, roster_rate_factor=roster_rate_factor
    )
    sites = slow_site, *[Site(other_count // 3, 100.0, 100.0)] * 3
    config = create_config(sites, settings, chunk_count=32, scaled_model_bytes=MODEL_BYTES, **options)
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        yield simulation, simulation.hosts[:site_size], simulation.hosts[site_size:]


def commit_change(simulation, via, **fields):
    request = simulation.operator.submit(via, simulation.operator.sign_change(via, **fields))
    simulation.run_until(lambda: request.round, 300, "the change")
    return request.round


def measure_max_lag(simulation, hosts, last_round):
    """Return the longest time, from now on, for which one of hosts lacks a committed round up to last_round."""
    commit_times, max_lag, deadline = {}, 0.0, simulation.now + 600
    while (held_round := min(host.peer.components.disseminator.held_round for host in hosts)) < last_round:
        assert simulation.now < deadline
        for number in range(simulation.history.latest_round + 1):
            commit_times.setdefault(number, simulation.now)
        simulation.run_for(0.25)
        max_lag = max(max_lag, simulation.now - commit_times.get(held_round + 1, simulation.now))
    return max_lag


@pytest.mark.parametrize("site_size", [1, 4])
@pytest.mark.parametrize("lead_seconds", [4, 10, 16, 22, 30])
def test_site_that_returns_before_a_commit_lacks_no_round_for_over_one_and_a_half_downloads(
    site_size, lead_seconds
):
    download_seconds, period = 36, 120.0
    with run_fleet(site_size, download_seconds, Settings(period, 10.0)) as (simulation, site, others):
        simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        simulation.run_for(period - lead_seconds)
        assert simulation.history.latest_round == 3

        simulation.heal_all()

        max_lag = measure_max_lag(simulation, site, 4)
        assert max_lag < download_seconds + min(lead_seconds, download_seconds - lead_seconds) + 7


@pytest.mark.parametrize("site_size", [1, 4])
def test_site_with_an_overstated_rate_that_returns_before_a_commit_catches_up_in_time(site_size):
    with run_fleet(site_size, 36, Settings(120.0, 10.0), roster_rate_factor=500.0) as (
        simulation,
        site,
        others,
    ):
        simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        simulation.run_for(120.0 - 8)

        simulation.heal_all()

        assert measure_max_lag(simulation, site, 4) < 60


@pytest.mark.parametrize(("site_size", "seed"), [(1, 0), (3, 0), (3, 6)])
def test_commits_sooner_than_the_period_leave_a_site_at_most_two_downloads_behind(site_size, seed):
    """A change's round does not wait for the period, and each one finds the download less than half done."""
    download_seconds, settings = 24, Settings(300.0, 10.0)
    with run_fleet(site_size, download_seconds, settings, seed=seed, training_time=0.5) as (
        simulation,
        site,
        others,
    ):
        simulation.partition(site, others)
        simulation.wait_for_round(2, others)
        simulation.heal_all()
        commit_times = {2: simulation.now}

        for index in range(14):
            simulation.run_for(5)
            commit_times[commit_change(simulation, others[0], settings=Settings(301.0 + index, 10.0))] = (
                simulation.now
            )
            held_round = min(host.peer.components.disseminator.held_round for host in site)
            lag = simulation.now - commit_times.get(held_round + 1, simulation.now)
            assert lag < 2 * download_seconds + 7


@pytest.mark.parametrize("seed", range(4))
def test_site_that_restarts_a_download_neither_returns_to_it_nor_imports_two_at_once(seed):
    with run_fleet(3, 24, Settings(60.0, 10.0), seed=seed, training_time=0.5) as (simulation, site, others):
        simulation.partition(site, others)
        simulation.wait_for_round(2, others)
        simulation.run_for(60 - 8.5)
        simulation.heal_all()
        simulation.wait_for_round(latest_round := 3)
        simulation.run_for(0.3)
        target_rounds = set()

        while any(host.peer.components.disseminator.held_round < latest_round for host in site):
            downloads = [host.peer.components.disseminator._download for host in site]
            target_rounds.update(item.target.round for item in downloads if item)
            simulation.run_for(0.05)

        assert target_rounds == {latest_round}


def test_download_of_an_old_delta_goes_on_when_its_only_source_becomes_a_hub():
    with run_fleet(1, 20, Settings(300.0, 10.0), other_count=3) as (simulation, site, others):
        simulation.partition(site, others)
        simulation.wait_for_round(2, others)
        simulation.heal_all()
        components = site[0].peer.components
        disseminator = components.disseminator
        simulation.run_until(
            lambda: disseminator._download and disseminator._download.buffer.chunks, 20, "a chunk"
        )
        disseminator._download.is_catch_up = True
        hubs = tuple(host.id for host in others)
        disseminator._current_plan = SimpleNamespace(plan=SimpleNamespace(hubs=hubs), open_time=math.inf)
        disseminator._download.policy.find_new_source = lambda *arguments: None
        transfers = record_transfers(simulation)

        simulation.run_for(8)

        assert sum(item.size for item in transfers if item.destination is site[0]) > 0.8 * 8 / 20


@pytest.mark.parametrize("seed", range(2))
def test_site_that_is_cut_off_during_a_download_returns_with_one_importer(seed):
    site_size = 9
    with run_fleet(site_size, 20, Settings(60.0, 10.0), other_count=12, seed=seed) as fleet:
        simulation, site, others = fleet
        simulation.wait_for_round(2)
        simulation.run_for(3)
        simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        simulation.run_for(10)
        transfers = record_transfers(simulation)

        simulation.heal_all()

        simulation.wait_for_round(3, site)
        imports = [item for item in transfers if item.is_wan and item.destination in site]
        assert len({item.destination for item in imports}) <= 3
        assert sum(item.size for item in imports) < 1.2


def test_compact_site_catches_up_in_time_beside_a_rollback():
    """The link is just fast enough for `init` not to warn."""
    with run_fleet(1, 40, Settings(300.0, 10.0, precision=Precision.COMPACT)) as (simulation, site, others):
        simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        simulation.heal_all()
        simulation.run_for(19)

        simulation.operator.set_model(others[0], simulation.history.models[2], 2)

        simulation.wait_for_round(4, site)


@pytest.mark.parametrize(("download_seconds", "precision"), [(28, Precision.EXACT), (39, Precision.COMPACT)])
def test_series_of_new_models_leaves_a_site_one_download_behind(monkeypatch, download_seconds, precision):
    monkeypatch.setattr("hubfleet.ledger.record.compute_chunk_size", lambda size: size // 32)  # As for 8 MB.
    with run_fleet(3, download_seconds, Settings(300.0, 10.0, precision=precision)) as (
        simulation,
        site,
        others,
    ):
        commit_times, lags = {}, []
        for value in (0.25, 0.5, 0.75):
            request = simulation.operator.set_model(others[0], create_model(simulation, value, 0))
            while request.round is None:
                simulation.run_for(0.25)
                held_round = min(host.peer.components.disseminator.held_round for host in site)
                lags.append(simulation.now - commit_times.get(held_round + 1, simulation.now))
            commit_times[request.round] = simulation.now
            simulation.run_for(0.3 * download_seconds)

        assert max(lags) > download_seconds / 2
        assert max(*lags, measure_max_lag(simulation, site, request.round)) < download_seconds + 10


def test_change_waits_for_a_minute_at_most_for_a_site_that_does_not_catch_up():
    with run_fleet(1, 30, Settings(300.0, 10.0)) as (simulation, site, others):
        simulation.run_for(5)
        site[0].peer.components.disseminator.is_catch_up_critical = lambda: True
        simulation.run_for(5)
        start_time = simulation.now

        commit_change(simulation, others[0], is_paused=True)

        assert 60 <= simulation.now - start_time < 70


def test_site_with_a_slower_link_than_stated_finishes_a_download():
    """Each commit finds the download less than half done."""
    sites = Site(2, 100.0, 2.0, roster_rate_factor=20.0), *[Site(2, 100.0, 100.0)] * 3
    config = create_config(sites, Settings(10.0, 5.0), chunk_count=32, scaled_model_bytes=MODEL_BYTES)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        site, others = simulation.hosts[:2], simulation.hosts[2:]
        (checker,) = (item for item in simulation.monitor.checkers if item.name == "P4")
        checker.timeouts = dict.fromkeys(site, 120.0)  # The link is outside the conditions of the promise.
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.partition(site, others)
        simulation.wait_for_round(latest_round := simulation.history.latest_round + 3, others)

        simulation.heal_all()

        assert measure_max_lag(simulation, site, latest_round) < 32 + 10 + 8


@pytest.mark.parametrize("site_size", [1, 4])
def test_pin_of_an_outage_follows_the_latest_round(site_size):
    download_seconds = 38
    with run_fleet(site_size, download_seconds, Settings(300.0, 10.0)) as (simulation, site, others):
        simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        latest_round = commit_change(simulation, others[0], pins={ALL_SITES: 2})
        simulation.wait_for_round(latest_round, others)
        transfers = record_transfers(simulation)

        simulation.heal_all()

        assert measure_max_lag(simulation, site, latest_round) < download_seconds + 8
        imported = sum(item.size for item in transfers if item.is_wan and item.destination in site)
        assert imported < 1.1
        wait_for_served_round(simulation, 2, site, 3 * download_seconds)


def test_pin_arrives_on_a_link_that_the_rounds_never_leave_idle():
    download_seconds = 15
    with run_fleet(3, download_seconds, Settings(5.0, 3.0), training_time=0.5) as (simulation, site, others):
        simulation.wait_for_round(12, simulation.hosts)
        stored_rounds = {number for host in site for number in host.peer.components.store.archived_rounds}
        pinned_round = min(set(range(2, 10)) - stored_rounds)
        commit_change(simulation, others[0], pins={ALL_SITES: pinned_round})

        wait_for_served_round(
            simulation, pinned_round, site, 2 * download_seconds + 60 + 6 * download_seconds
        )


def test_symbols_of_a_whole_site_do_not_delay_a_new_round():
    site_size, download_seconds = 20, 39
    with run_fleet(site_size, download_seconds, Settings(100.0, 10.0), other_count=21) as fleet:
        simulation, site, others = fleet
        for host in site:
            host.lose_power()
        simulation.wait_for_round(3, others)
        commit_time = simulation.now
        for host in site:
            host.start()
            host.peer.components.archive._copies._add_job = lambda round_number, job: None
            host.peer.components.symbol_keeper.can_fetch = lambda: False
        simulation.wait_for_round(3, site)
        simulation.run_until(lambda: simulation.now > commit_time + 98, 100, "the end of round 4")
        source = next(host for host in others if host.peer.components.store.list_models(3))
        transfers = [host.peer.components.symbol_keeper._transfer for host in site]
        refreshes = [
            host.loop.create_task(transfer.fetch_file(source.id, 3, True, 100))
            for host, transfer in zip(site, transfers, strict=True)
        ]

        assert measure_max_lag(simulation, site, 4) < download_seconds + 10
        assert not any(refresh.done() for refresh in refreshes)


@pytest.mark.parametrize("other_site_count", [4, 2])
def test_large_model_arrives_in_time_at_a_round_trip_of_600_ms(other_site_count):
    """The link carries the model in 16 s. Two requests in each round trip would need 115 s."""
    other_sites = [Site(2, 500.0, 500.0, round_trip_time=0.001)] * other_site_count
    config = create_config(
        (Site(1, 100.0, 200.0, round_trip_time=1.2), *other_sites),
        Settings(300.0, 100.0),
        chunk_count=382,
        coordinates_per_peer=640,
        scaled_model_bytes=400e6,
        latency_jitter=0.05,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        returning, *others = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, others)
        returning.kill()
        simulation.wait_for_round(3, others)

        returning.start()

        assert simulation.wait_for_round(3, [returning]) < 60


@pytest.mark.parametrize(("site_size", "round_trip_time"), [(1, 0.07), (1, 0.6), (3, 0.6)])
def test_long_path_of_deltas_takes_fewer_round_trips_than_it_has_steps(
    monkeypatch, site_size, round_trip_time
):
    def create_frozen_delta(config, submission):
        delta = create_delta(config, submission)
        delta[config.coordinate_count :] = 0
        return delta

    monkeypatch.setattr("simulator.workload.create_delta", create_frozen_delta)
    monkeypatch.setattr("simulator.checkers.rounded_tensor.create_dense_delta", lambda *arguments: 0.0)
    missed_count = 100
    sites = tuple(Site(count, round_trip_time=round_trip_time) for count in (site_size, 5))
    config = create_config(
        sites, Settings(5.0, 3.0), training_time=0.1, coordinates_per_peer=16, dense_value_count=65_000
    )
    with Simulation(config) as simulation:
        site, others = simulation.hosts[:site_size], simulation.hosts[site_size:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        for host in site:
            host.lose_power()
        simulation.wait_for_round(simulation.history.latest_round + missed_count, others)
        latest_round = commit_change(simulation, others[0], settings=Settings(300.0, 3.0))
        transfers = record_transfers(simulation)
        for host in site:
            host.start()

        seconds = simulation.wait_for_round(latest_round, site)

        assert sum(item.size for item in transfers if item.is_wan and item.destination in site) < 0.5
        assert seconds < 5 + 0.3 * missed_count * round_trip_time
