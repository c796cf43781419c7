"""Relays, slices and slow links. finish() audits that each update is in the weights exactly once."""

import asyncio
import itertools
import statistics
from collections import Counter

import pytest

from hubfleet.aggregation.batching import SEPARATION_MARGIN
from hubfleet.aggregation.collector import Collector
from hubfleet.aggregation.inbox import Purpose
from hubfleet.aggregation.limits import MAX_COUNT_RATIO
from hubfleet.aggregation.site_tree import FAN_IN, SiteTree
from hubfleet.aggregation.transfer import Offer, Piece
from hubfleet.ledger.roster import Settings
from hubfleet.transport.messenger import Forward
from simulator import FleetConfig, Simulation, Site, create_sites
from simulator.traffic import record_frames

SEEDS = range(2)


def create_config(sites, **options):
    """By default the updates arrive from 6 to 66 s into a round, which leaves time to inject a fault."""
    defaults = {"settings": Settings(round_period=0.0, collect_timeout=180.0), "training_time": 30.0}
    return FleetConfig(sites, irregular_update_probability=0.0, **defaults | options)


def run_to_round(simulation, round_number):
    """Return the view of round_number, once every host has the round."""
    simulation.start_all()
    simulation.wait_for_round(round_number, simulation.hosts)
    simulation.run_until(lambda: round_number in simulation.history.views, 10, "the round's view")
    return simulation.history.views[round_number]


def list_included_keys(simulation, view):
    return sorted((simulation.hosts_by_name[update.peer].id, update.base_round) for update in view.updates)


def assert_round_includes_every_peer(simulation, round_number):
    view = run_to_round(simulation, round_number)
    assert list_included_keys(simulation, view) == [(host.id, round_number - 1) for host in simulation.hosts]


def list_site_tree(simulation, site, base_round):
    """Return the hosts of site in heap order, the root relay first."""
    peer_ids = simulation.roster.by_site[site]
    return [simulation.hosts[peer_id] for peer_id in SiteTree(peer_ids, base_round, peer_ids[0]).order]


def find_site_without_hub(simulation):
    return min(set(simulation.roster.by_site) - {hub.site for hub in simulation.find_hosts_with_role("hub")})


def list_offers(frames, *purposes):
    return [
        frame for frame in frames if isinstance(frame.request, Offer) and frame.request.purpose in purposes
    ]


def list_pieces(frames):
    return [frame for frame in frames if isinstance(frame.request, Piece)]


def wait_for_held_keys(simulation, frames, relay, base_round):
    """Run until relay holds updates of two other peers, and return their keys."""

    def get_held_keys():
        offers = [frame for frame in list_offers(frames, Purpose.ORIGINAL) if frame.destination is relay]
        keys = {key for frame in offers for key in frame.request.manifest.keys}
        return {key for key in keys if key[1] == base_round}

    simulation.run_until(lambda: len(get_held_keys()) >= 2, 120, f"two updates on {relay}")
    keys = get_held_keys()
    simulation.run_for(0.5)
    return keys


def delay_next_update(host, seconds):
    """Keep the round open, so that late batches still reach the coordinator."""

    async def submit_late(*arguments, **options):
        del host.peer.submit_update
        await asyncio.sleep(seconds)
        return await host.peer.submit_update(*arguments, **options)

    host.peer.submit_update = submit_late


@pytest.fixture
def refused_keys(monkeypatch):
    """The keys for which a coordinator refused a batch, because an accepted batch contains them."""
    keys, add_manifest = set(), Collector.add

    def add_and_record(collector, manifest):
        conflicts = add_manifest(collector, manifest)
        keys.update(key for key in conflicts if any(key in other.keys for other in collector.accepted))
        return conflicts

    monkeypatch.setattr(Collector, "add", add_and_record)
    return keys


@pytest.mark.parametrize("seed", SEEDS)
def test_updates_in_overlapping_batches_are_included_once(seed, refused_keys):
    """The root relay is cut off from its site only, so it and its successor both reach the hubs."""
    with Simulation(create_config(create_sites(6, 6, 6)), seed) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(3.0)
        frames = record_frames(simulation)
        root, *others = list_site_tree(simulation, find_site_without_hub(simulation), base_round=1)
        delay_next_update(simulation.find_hosts_with_role("hub")[0], 100.0)
        held_keys = wait_for_held_keys(simulation, frames, root, base_round=1)
        simulation.partition([root], others)

        assert_round_includes_every_peer(simulation, 2)
        assert refused_keys & held_keys
        simulation.finish()


@pytest.mark.parametrize("seed", SEEDS)
def test_relay_that_was_presumed_dead_resumes_without_duplicating_updates(seed):
    with Simulation(create_config(create_sites(7, 2, 2)), seed) as simulation:
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        root = list_site_tree(simulation, "s0", base_round=1)[0]
        delay_next_update(simulation.hosts[-1], 100.0)
        held_keys = wait_for_held_keys(simulation, frames, root, base_round=1)

        def get_offered_keys(is_selected, *purposes):
            offers = filter(is_selected, list_offers(frames, *purposes))
            return {key for frame in offers for key in frame.request.manifest.keys}

        root.pause()
        frames.clear()
        simulation.run_until(
            lambda: (
                held_keys <= get_offered_keys(lambda frame: frame.destination is not root, Purpose.ORIGINAL)
            ),
            30,
            "the senders to bypass the paused relay",
        )
        assert simulation.history.latest_round == 1
        root.resume()

        assert_round_includes_every_peer(simulation, 2)
        assert held_keys & get_offered_keys(lambda frame: frame.source is root, Purpose.SLICE)
        assert held_keys & get_offered_keys(
            lambda frame: frame.source is not root, Purpose.SLICE, Purpose.BATCH
        )
        simulation.finish()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("is_coordinator", [False, True])
def test_site_is_included_although_its_relay_cannot_reach_one_hub(seed, is_coordinator):
    with Simulation(create_config(create_sites(4, 4, 4)), seed) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(3.0)
        frames = record_frames(simulation)
        hubs, (coordinator,) = map(simulation.find_hosts_with_role, ("hub", "coordinator"))
        hub = next(host for host in hubs if (host is coordinator) == is_coordinator)
        root = list_site_tree(simulation, find_site_without_hub(simulation), base_round=1)[0]
        simulation.partition([root], [hub])

        assert_round_includes_every_peer(simulation, 2)
        assert hub.name in simulation.history.views[2].hubs
        forwards = [frame.request for frame in frames if isinstance(frame.request, Forward)]
        assert (root.id, hub.id, "Piece") in {(item.origin, item.target, item.type_name) for item in forwards}
        simulation.finish()


@pytest.mark.parametrize("seed", SEEDS)
def test_peers_in_sites_of_their_own_upload_each_update_once_to_a_hub(seed):
    with Simulation(create_config(create_sites(*[1] * 8)), seed) as simulation:
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        for round_number in (2, 3, 4):
            frames.clear()
            assert_round_includes_every_peer(simulation, round_number)
            hubs = {simulation.hosts_by_name[name] for name in simulation.history.views[round_number].hubs}
            pieces = list_pieces(frames)
            assert all(frame.is_wan and frame.destination in hubs for frame in pieces)
            for host in simulation.list_other_hosts(hubs):
                sent_bytes = sum(frame.payload_size for frame in pieces if frame.source is host)
                assert sent_bytes == host.peer.layout.vector_size
        simulation.finish()


def test_no_peer_in_a_site_of_100_receives_more_than_about_twice_fan_in_vectors():
    with Simulation(
        create_config(create_sites(100), training_time=3.0, coordinates_per_peer=8)
    ) as simulation:
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        assert_round_includes_every_peer(simulation, 2)

        vector_counts = Counter()
        for frame in list_pieces(frames):
            vector_counts[frame.destination] += frame.payload_size / frame.source.peer.layout.vector_size
        # Each child sends its own update and one batch. A hub also receives a slice.
        assert max(vector_counts.values()) <= 2 * FAN_IN + 1
        assert vector_counts.total() >= 100
        assert vector_counts[list_site_tree(simulation, "s0", base_round=1)[0]] >= 2 * FAN_IN
        simulation.finish()


def count_expected_batches(simulation, site, round_number):
    """Return one, plus the updates of site that travel alone since their sample_count is near the cap.

    The workload's counts have a long tail. A relay knows those of its site and of the previous round.
    """
    previous, current = (
        {update.peer: update.sample_count for update in simulation.history.views[number].updates}
        for number in (round_number - 1, round_number)
    )
    counts = {name: count for name, count in current.items() if simulation.hosts_by_name[name].site == site}
    cap = MAX_COUNT_RATIO * statistics.median((previous | counts).values())
    return 1 + sum(SEPARATION_MARGIN * count > cap for count in counts.values())


@pytest.mark.parametrize("seed", SEEDS)
def test_one_batch_leaves_and_one_model_enters_each_site_per_round(seed):
    """A site with a hub also receives slices and sums, so only its upload is compared."""
    config = create_config(
        (Site(4, 50.0, 100.0),) * 5, coordinates_per_peer=2**14, chunk_count=10, lan_mbit=1000.0
    )
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        for round_number in (2, 3, 4):
            frames.clear()
            assert_round_includes_every_peer(simulation, round_number)
            hub_sites = {
                simulation.hosts_by_name[name].site for name in simulation.history.views[round_number].hubs
            }
            assert len(hub_sites) == 2
            wan_frames = [frame for frame in frames if frame.is_wan]
            for site in simulation.roster.by_site:
                sent_bytes = sum(
                    frame.payload_size for frame in list_pieces(wan_frames) if frame.source.site == site
                )
                received_bytes = sum(
                    frame.payload_size for frame in wan_frames if frame.destination.site == site
                )
                batch_bytes = (
                    count_expected_batches(simulation, site, round_number) * 4 * config.coordinate_count
                )
                if site in hub_sites:
                    assert 0 < sent_bytes < batch_bytes
                else:
                    assert sent_bytes == batch_bytes
                    assert received_bytes == len(simulation.initial_model)
        simulation.finish()


def test_only_the_site_with_batch_bits_8_sends_quantized_pieces_and_only_over_its_uplink_or_to_a_hub():
    """finish() is omitted, because its audit requires exact weights."""
    config = create_config((Site(3, batch_bits=8), *create_sites(3, 3)), coordinates_per_peer=1024)
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        assert_round_includes_every_peer(simulation, 2)

        pieces = list_pieces(frames)
        quantized = [frame for frame in pieces if frame.request.is_quantized]
        assert quantized == [
            frame
            for frame in pieces
            if frame.source.site == "s0" and (frame.is_wan or frame.request.purpose == Purpose.SLICE)
        ]
        assert 0 < sum(frame.payload_size for frame in quantized) <= 0.26 * 4 * config.coordinate_count


@pytest.mark.parametrize(
    ("roster_uplink_mbit", "has_rates_in_roster", "learning_time", "seed"),
    [
        pytest.param(0.4, True, 0.0, 0, id="true"),
        pytest.param(0.04, True, 0.0, 0, id="too low"),
        pytest.param(10.0, True, 0.0, 0, id="too high"),
        *(pytest.param(100.0, True, 300.0, seed, id=f"as high as the other sites-{seed}") for seed in SEEDS),
        *(pytest.param(0.4, False, 300.0, seed, id=f"missing-{seed}") for seed in SEEDS),
    ],
)
def test_slow_site_contributes_at_its_link_rate_and_delays_no_round_past_the_collect_timeout(
    roster_uplink_mbit, has_rates_in_roster, learning_time, seed
):
    """The 2 MiB vector is not scaled, so that the pacer sees the true piece sizes.

    A site that the roster shows as fast can be elected until it has measured its link. During
    learning_time a round may therefore also wait for one slice and one model on the slow uplink.
    """
    uplink_mbit, collect_timeout, duration = 0.4, 15.0, 450.0
    config = create_config(
        (
            Site(2, uplink_mbit, 100.0, roster_rate_factor=roster_uplink_mbit / uplink_mbit),
            *[Site(2, 100.0, 100.0)] * 3,
        ),
        settings=Settings(round_period=0.0, collect_timeout=collect_timeout),
        training_time=3.0,
        coordinates_per_peer=2**16,
        chunk_count=8,
        has_rates_in_roster=has_rates_in_roster,
    )
    upload_seconds = 4 * config.coordinate_count / (uplink_mbit * 125_000)
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.run_for(learning_time)
        learning_times = [
            0.0,
            *(report.time for report in simulation.history.reports.values()),
            learning_time,
        ]
        learning_gap = max(later - earlier for earlier, later in itertools.pairwise(learning_times))
        assert learning_gap <= collect_timeout + 2 * upload_seconds
        first_round = simulation.history.latest_round + 1 if learning_time else 0
        simulation.run_for(duration)

        reports = simulation.history.reports
        commit_times = [report.time for number, report in reports.items() if number >= first_round - 1]
        gaps = [
            later - earlier
            for earlier, later in itertools.pairwise([*commit_times, learning_time + duration])
        ]
        assert max(gaps) <= collect_timeout + simulation.settings.heartbeat_interval
        included_peers = {
            update.peer
            for view in simulation.history.views.values()
            if view.round < first_round
            for update in view.updates
        }
        assert not learning_time or included_peers == set(simulation.hosts_by_name)
        slow_batches = set()
        for view in simulation.history.views.values():
            keys = list_included_keys(simulation, view)
            slow_batches.update((view.round, base_round) for peer_id, base_round in keys if peer_id < 2)
            if view.round > max(1, first_round):
                assert {(host.id, view.round - 1) for host in simulation.hosts[2:]} <= set(keys)
        measured_batches = [batch for batch in slow_batches if batch[0] >= first_round]
        assert all(round_number > base_round + 1 for round_number, base_round in measured_batches)
        assert len(measured_batches) * upload_seconds >= 0.8 * duration
        assert len(slow_batches) * upload_seconds <= learning_time + duration
        simulation.finish()
