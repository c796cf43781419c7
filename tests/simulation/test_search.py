"""A cut-off peer that can reach one member only must still catch up within 60 s (promise P4)."""

import contextlib
import contextvars
import itertools
from collections import defaultdict

import msgspec
import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay import reachability
from hubfleet.overlay.dial_back import PROBE_HEARTBEATS, DialBackProbe
from hubfleet.overlay.links import REDRAW_HEARTBEATS
from hubfleet.overlay.search import NEWEST_COUNT
from simulator import FleetConfig, Simulation, create_sites
from simulator.network import NetworkInterface
from tests.simulation.test_membership import commit_change, run_fleet


def add_many_members(simulation):
    commit_change(simulation, simulation.hosts[0], added_count=NEWEST_COUNT + 1)
    return simulation.hosts[-NEWEST_COUNT - 1]


def move_member(simulation):
    host = simulation.hosts[7]
    commit_change(simulation, host, updated=[msgspec.structs.replace(host.member, address="new.invalid:1")])
    return host


def select_known_member(simulation):
    return simulation.hosts[7]


@pytest.mark.parametrize("prepare_bridge", [add_many_members, move_member, select_known_member])
def test_cut_off_peer_catches_up_through_a_single_member(prepare_bridge):
    with run_fleet(*[4] * 14, spares=(0,) * (NEWEST_COUNT + 1), is_audited=False) as simulation:
        absent = simulation.hosts[20]
        others = [host for host in simulation.all_hosts if host is not absent]
        cut_id = simulation.partition([absent], others)
        simulation.wait_for_round(simulation.history.latest_round + 2)
        bridge = prepare_bridge(simulation)
        simulation.partition([absent], [host for host in others if host is not bridge])
        simulation.heal_partition(cut_id)
        round_number = simulation.history.latest_round

        assert simulation.wait_for_round(round_number, [absent]) < 35


@contextlib.contextmanager
def run_regular_fleet(*site_sizes):
    """Yield a fleet with the default heartbeat whose peers all hold round 1."""
    config = FleetConfig(
        create_sites(*site_sizes),
        Settings(round_period=20.0),
        irregular_update_probability=0.0,
        coordinates_per_peer=8,
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        yield simulation


@pytest.mark.parametrize("cut_off_count", [1, 20], ids=["one peer", "a site"])
def test_peers_of_a_large_fleet_find_a_single_member_and_keep_the_link(cut_off_count):
    with run_regular_fleet(*[20] * 8) as simulation:
        absent, others = simulation.hosts[:cut_off_count], simulation.hosts[cut_off_count:]
        cut_id = simulation.partition(absent, others)
        simulation.wait_for_round(2)
        simulation.partition(absent, others[:-1])
        simulation.partition(absent[:-1], others)  # In the site, the only path starts at no gateway.
        simulation.heal_partition(cut_id)

        assert simulation.wait_for_round(2, absent) < 25
        for _ in range(REDRAW_HEARTBEATS + 10):
            simulation.run_for(simulation.settings.heartbeat_interval)
            assert absent[0].get_status().state == "active"


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="the scan tries each pair once in 20 scans; a random dial may be earlier",
)
def test_large_site_finds_its_only_path_in_time_at_the_probe_rate_of_a_large_fleet(monkeypatch):
    monkeypatch.setattr(
        reachability, "SITE_PROBES_PER_SECOND", 160 / 16
    )  # As for 4,000 peers: one roster per scan.
    with run_regular_fleet(*[20] * 8) as simulation:
        absent, others = simulation.hosts[:20], simulation.hosts[20:]
        for member in others[7::40]:
            cut_id = simulation.partition(absent, others)
            round_number = simulation.history.latest_round + 2
            simulation.wait_for_round(round_number)
            remaining_cut_ids = [
                simulation.partition(absent, [host for host in others if host is not member]),
                simulation.partition(absent[:-1], others),
            ]
            simulation.heal_partition(cut_id)

            simulation.run_for(60)
            assert absent[-1].get_status().round >= round_number

            for cut_id in remaining_cut_ids:
                simulation.heal_partition(cut_id)
            simulation.wait_for_round(simulation.history.latest_round, absent)


def test_large_minority_probes_each_member_once_per_site_and_scan(monkeypatch):
    monkeypatch.setattr(
        reachability, "SITE_PROBES_PER_SECOND", 36 / 16
    )  # As for 4,000 peers: one roster per scan.
    probes, probe = [], NetworkInterface.probe_port
    dial_back_times, on_request = defaultdict(list), DialBackProbe._on_request
    is_dial_back = contextvars.ContextVar("is_dial_back", default=False)

    def tag_dial_back(*arguments):
        context = contextvars.copy_context()
        context.run(is_dial_back.set, True)
        context.run(on_request, *arguments)

    async def record_probe(interface, peer_id, address):
        if is_dial_back.get():
            dial_back_times[peer_id].append(interface.network.scheduler.now)
        else:
            probes.append((interface.peer_id, peer_id))
        await probe(interface, peer_id, address)

    monkeypatch.setattr(NetworkInterface, "probe_port", record_probe)
    monkeypatch.setattr(DialBackProbe, "_on_request", tag_dial_back)
    with run_regular_fleet(*[4] * 9) as simulation:
        assert not probes
        cut_id = simulation.partition(simulation.hosts[:16], simulation.hosts[16:])
        partition = simulation.hosts[0].peer.components.links._partition
        simulation.run_until(lambda: partition.generation == 1, 60, "the second scan")
        # A peer that was isolated later may continue its first scan for one heartbeat interval.
        simulation.run_for(simulation.settings.catch_up_heartbeat_interval)
        pairs = []
        for _ in range(4):
            probes.clear()
            simulation.run_for(18.0)
            site_probes = sorted((source // 4, target) for source, target in probes)
            assert site_probes == list(itertools.product(range(4), range(16, 36)))
            pairs += probes
        assert sorted(pairs) == list(itertools.product(range(16), range(16, 36)))

        simulation.heal_partition(cut_id)
        simulation.run_for(10.0)
        probes.clear()
        simulation.run_for(20.0)
        assert not probes
        intervals = [
            later - earlier
            for times in dial_back_times.values()
            for earlier, later in itertools.pairwise(times)
        ]
        assert min(intervals) >= PROBE_HEARTBEATS * simulation.settings.heartbeat_interval


def test_added_member_looks_for_absent_peers_before_a_liveness_check_has_listed_it():
    with run_fleet(6, spares=(0,), settings=Settings(), is_audited=False) as simulation:
        absent, *others = simulation.hosts
        simulation.partition([absent], others)
        cut_id = simulation.partition([absent], simulation.all_hosts[-1:])
        simulation.run_for(20)
        commit_change(simulation, others[0], added_count=1)
        simulation.run_for(20)
        # Its random dials must not find the absent peer instead.
        simulation.hosts[-1].peer.components.links._start_dial = lambda is_in_site: False
        simulation.run_for(10)
        simulation.heal_partition(cut_id)

        assert simulation.wait_for_round(simulation.history.latest_round, [absent]) < 35


def test_returned_site_is_not_searched_for_once_the_coordinator_hears_every_member():
    with run_regular_fleet(4, 4, 4, 4) as simulation:
        site, others = simulation.hosts[:4], simulation.hosts[4:]
        cut_id = simulation.partition(site, others)
        round_number = simulation.history.latest_round + 2
        simulation.wait_for_round(round_number, others)

        def collect_targets():
            return {target for host in others for target in host.peer.components.links.search.list_targets()}

        assert collect_targets() == {host.id for host in site}
        simulation.heal_partition(cut_id)
        simulation.run_until(lambda: not collect_targets(), 30, "the end of the search")

        assert simulation.history.latest_round == round_number
