"""A transfer that advances must finish, however long one of its requests takes."""

import contextlib
import random
from collections import Counter

import pytest

from hubfleet.dissemination.ledger_transfer import LedgerTransfer
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.checkers.p4_catch_up import CatchUpChecker
from simulator.large_fleet import scale_flow_control
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round


@contextlib.contextmanager
def run_fleet(
    site_sizes,
    model_bytes,
    chunk_count=256,
    heartbeat_interval=2.0,
    seed=0,
    round_count=1,
    round_period=10.0,
    first_uplink_mbit=10.0,
    training_time=3.0,
    **options,
):
    """The links become too slow for promise P4, so that is not checked."""
    config = create_config(
        (Site(site_sizes[0], first_uplink_mbit, 10.0), *(Site(size, 10.0, 10.0) for size in site_sizes[1:])),
        settings=Settings(
            round_period, 15.0, hub_count=2, max_staleness=10000, heartbeat_interval=heartbeat_interval
        ),
        training_time=training_time,
        coordinates_per_peer=4096,
        chunk_count=chunk_count,
        scaled_model_bytes=model_bytes,
        **options,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        run_to_round(simulation, round_count)
        checkers = simulation.monitor.checkers
        checkers[:] = [item for item in checkers if not isinstance(item, CatchUpChecker)]
        yield simulation


def get_ports(simulation, host):
    return simulation.network.site_ports[simulation.config.site_indexes[host.id]]


def list_site(simulation, host):
    return [item for item in simulation.hosts if item.site == host.site]


def has_contributed(simulation, hosts, base_round=1):
    views = simulation.history.views.values()
    names = {update.peer for view in views for update in view.updates if update.base_round >= base_round}
    return names >= {host.name for host in hosts}


def test_upload_of_640_seconds_is_included_without_further_copies():
    with run_fleet((2, 2, 2), 16e6) as simulation:
        site = list_site(simulation, find_host_with_role(simulation, "hub"))
        get_ports(simulation, site[0]).uplink.set_rate(0.2)

        simulation.run_until(lambda: has_contributed(simulation, site), 2 * 640, "the updates")


@pytest.mark.parametrize("seed", range(1000, 1008))
def test_slow_upload_finishes_at_any_rate_chunk_size_and_heartbeat(seed):
    """The uplink also carries models, heartbeats and other sites' updates, hence the factor in the timeout."""
    rng = random.Random(seed)
    uplink_mbit, upload_seconds = 10 ** rng.uniform(-1.3, 0), rng.uniform(100, 300)
    with run_fleet(
        rng.choice(((2, 2, 2), (1, 1, 1, 1, 1), (3, 2, 2), (1, 2, 2, 1))),
        uplink_mbit * 125_000 * upload_seconds,
        rng.choice((4, 16, 64, 256)),
        rng.choice((0.5, 1.0, 2.0, 4.0)),
        seed,
    ) as simulation:
        site = list_site(simulation, rng.choice(simulation.hosts))
        get_ports(simulation, site[0]).uplink.set_rate(uplink_mbit)

        simulation.run_until(lambda: has_contributed(simulation, site), 8 * upload_seconds, "the updates")


@pytest.mark.parametrize("site_size", [1, 2], ids=["whole copy", "batch"])
@pytest.mark.parametrize("outage_seconds", [12.0, 31.0])
def test_upload_resumes_after_each_outage(site_size, outage_seconds):
    """One upload needs 400 s, and the link is never up for more than 70 s.

    A relay sends its batch 3 s into a round to meet the collect timeout, so a later update needs a second upload.
    """
    run_upload_with_outages(site_size, outage_seconds, training_time=0.5)


def test_site_whose_uplink_collapses_needs_only_one_upload():
    run_upload_with_outages(2, 12.0, training_time=3.0)


def run_upload_with_outages(site_size, outage_seconds, training_time):
    with run_fleet((site_size, 3, 3), 10e6, chunk_count=64, training_time=training_time) as simulation:
        site = simulation.hosts[:site_size]
        get_ports(simulation, site[0]).uplink.set_rate(0.2)
        for _ in range(12):
            simulation.run_for(70.0)
            if has_contributed(simulation, site):
                break
            cut_id = simulation.partition(site, simulation.list_other_hosts(site))
            simulation.run_for(outage_seconds)
            simulation.heal_partition(cut_id)

        assert has_contributed(simulation, site)


def test_finished_shard_does_not_expire_while_a_lost_one_is_sent_again():
    """Each of the two shards needs 800 s, and a hub deletes one that is unused for 665 s."""
    with run_fleet((2, 3, 3), 10e6, chunk_count=64, round_period=150.0, first_uplink_mbit=0.05) as simulation:
        site, sent_bytes = simulation.hosts[:2], Counter()

        def count_bytes(source, target, header, payload):
            if source < len(site) <= target and b"WriteBlocks" in header:
                sent_bytes[target] += len(payload) * simulation.config.byte_scale

        simulation.network.taps.append(count_bytes)
        simulation.run_until(lambda: sent_bytes.total() > 8e6, 2000, "most of the upload")
        simulation.hosts[min(sent_bytes.most_common(2))[0]].lose_power()

        simulation.run_until(lambda: has_contributed(simulation, site, 0), 1800, "the updates")


@pytest.mark.parametrize("is_repair", [False, True], ids=["read", "repair"])
def test_old_model_arrives_although_each_chunk_outlasts_the_request_timeout(is_repair):
    with run_fleet((1,) * 9, 2e6, chunk_count=4, round_count=10) as simulation:
        simulation.workload.is_submitting = False
        simulation.run_for(120.0)
        reader = simulation.list_other_hosts(simulation.list_round_replicas(1))[0]
        history = reader.peer.components.history
        get_ports(simulation, reader).downlink.set_rate(0.04)

        async def fetch_model(peer):
            return await history.fetch_model(await history.fetch_commit(1), is_repair=is_repair)

        task = reader.loop.create_task(fetch_model(reader.peer))
        simulation.run_until(task.done, 2000, "the model")

        assert bytes(task.result()) == bytes(simulation.history.models[1])


@pytest.mark.parametrize("seed", [306, 307, 309])
def test_rounds_commit_while_the_site_of_a_hub_needs_500_seconds_per_model(monkeypatch, seed):
    """The two peers of that site used to coordinate in turn, each without a quorum."""
    monkeypatch.setattr("simulator.large_fleet.BLOCK_BYTES", 32 * 2**10)
    options = {"heartbeat_interval": 0.5, "seed": seed, "has_rates_in_roster": False}
    with run_fleet((1, 2, 2, 1), 62.5e6, chunk_count=64, **options) as simulation:
        get_ports(simulation, simulation.find_hosts_with_role("hub")[-1]).uplink.set_rate(1.0)

        simulation.run_for(1000.0)

        assert simulation.history.latest_round > 1


@pytest.mark.parametrize("downlink_mbit", [0.128, 0.5])
def test_peer_catches_up_although_a_ledger_page_outlasts_the_failure_timeout(monkeypatch, downlink_mbit):
    """The padding has the size of a snapshot at 4,000 peers, which needs 16 s at 128 kbit/s."""
    serve_ledger = LedgerTransfer._serve_ledger

    async def serve_padded_ledger(transfer, sender, request, payload):
        update, _ = await serve_ledger(transfer, sender, request, payload)
        return update, bytes(2**18 if update.snapshot else 0)

    monkeypatch.setattr(LedgerTransfer, "_serve_ledger", serve_padded_ledger)
    config = create_config((Site(1, 10.0, 10.0),) * 5, settings=Settings(30.0, 15.0))
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        host, *others = simulation.hosts
        host.kill()
        simulation.wait_for_round(5, others)
        get_ports(simulation, host).downlink.set_rate(downlink_mbit)

        host.start()

        simulation.run_until(lambda: (host.get_status().round or 0) >= 5, 60, "the catch-up")


def test_outage_does_not_lengthen_the_timeout_of_later_uploads():
    """The estimate is the time for which the next upload waits for a former hub whose disk hangs."""
    with run_fleet((2, 3, 3), 1e6, training_time=0.5, seed=1) as simulation:
        site = simulation.hosts[:2]
        transfers = [host.peer.components.relay._transfers for host in site]
        simulation.run_until(lambda: not any(item.upload_count for item in transfers), 60.0, "no upload")
        simulation.run_until(lambda: any(item.upload_count for item in transfers), 60.0, "an upload")
        cut_id = simulation.partition(site, simulation.hosts[2:5], simulation.hosts[5:])
        simulation.run_for(80.0)
        simulation.heal_partition(cut_id)
        estimates = []
        for _ in range(60):
            simulation.run_for(0.5)
            estimates += [item.estimate_wan_seconds() for item in transfers]

    assert max(estimates) < 10  # The link needs 1 s.
