"""One faulty host. finish() audits that its absurd updates are clipped or rejected, and that no other one is."""

import numpy as np
import pytest

from hubfleet.aggregation import batching
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.bitmap import decode_bitmap
from hubfleet.ledger.roster import Settings
from hubfleet.ledger.size_history import SizeHistory
from simulator import Simulation, Site, create_sites
from tests.simulation.fleets import (
    create_config,
    find_host_with_role,
    predict_relay_ids,
    run_first_round_on_fast_uplink,
    run_to_round,
    wait_for_updates,
)
from tests.simulation.internals import list_offers, record_frames


def list_included_names(view):
    return sorted(update.peer for update in view.updates if update.base_round == view.round - 1)


def list_rejected_ids(view):
    return [int(item.update_id.partition("-")[0]) for item in view.rejected]


def list_clipped_names(view):
    return [item.peer for item in view.updates if item.clip_factor < 1]


def count_uploads(frames, key):
    """Return the number of different batches in which an update was offered to the hubs."""
    manifests = [frame.request.manifest for frame in list_offers(frames, VectorKind.SHARD)]
    return len({item.id for item in manifests if key in item.keys})


def disable_prediction(monkeypatch):
    """Make the relays sum all that no plan has separated, as when their site's updates mislead them."""
    monkeypatch.setattr(batching, "Limits", UnlimitedLimits)


class UnlimitedLimits(Limits):
    @classmethod
    def from_ledger(cls, ledger, updates, layout):
        return cls(SizeHistory(), (), (), layout.value_count)


@pytest.mark.parametrize("faulty_id", [0, 5, 12, 14], ids=["large site", "large site", "pair", "alone"])
def test_absurd_update_is_limited_and_its_site_is_included_in_the_same_round(faulty_id):
    with Simulation(create_config(create_sites(12, 2, 1)), faulty_id) as simulation:
        faulty = simulation.workload.faulty_host = simulation.hosts[faulty_id]
        frames = record_frames(simulation)
        for round_number in range(1, 7):
            view = run_to_round(simulation, round_number)
            is_rejected = round_number in (1, 4)
            assert list_rejected_ids(view) == [faulty_id] * is_rejected
            assert list_clipped_names(view) == [faulty.name] * (round_number in (2, 5))
            expected = [host.name for host in simulation.hosts if not (is_rejected and host is faulty)]
            assert list_included_names(view) == sorted(expected)
            if round_number not in (2, 5):
                assert 1 <= view.metrics["loss"] <= 2
            # Ordinary counts are redrawn from a long tail, so a relay can miss one that is just above the cap.
            capped = [item.peer for item in view.updates if item.capped_sample_count < item.sample_count]
            mixed_sites = {simulation.hosts_by_name[name].site for name in capped if name != faulty.name}
            for host in simulation.hosts:
                assert (
                    1 <= count_uploads(frames, (host.id, round_number - 1)) <= 1 + (host.site in mixed_sites)
                )
        assert faulty.name in [
            item.peer for item in view.updates if item.capped_sample_count < item.sample_count
        ]
        assert simulation.now < 6 * 90, "a round waited for the collect timeout"
        simulation.finish()


def test_absurd_update_is_clipped_by_the_successor_of_a_lost_coordinator():
    with Simulation(create_config(create_sites(4, 4, 4)), 3) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        coordinator = simulation.find_hosts_with_role("coordinator")[0]
        faulty = next(host for host in simulation.hosts if host.site != coordinator.site)
        simulation.workload.faulty_host = faulty
        late_host = simulation.list_other_hosts([coordinator, faulty])[-1]
        simulation.workload.submit_delays[late_host] = 45.0  # Keeps round 2 open.
        simulation.run_for(45.0)
        assert simulation.history.latest_round == 1
        coordinator.kill()
        simulation.wait_for_round(3)
        simulation.finish()
        assert list_clipped_names(simulation.history.views[2]) == [faulty.name]


@pytest.mark.parametrize("sites", [(6, 2, 1), (1, 1, 1)], ids=str)
def test_fleet_wide_change_of_scale_includes_everybody_in_each_round(sites):
    settings = Settings(round_period=100.0, collect_timeout=180.0)
    with Simulation(create_config(create_sites(*sites), settings=settings), 0) as simulation:
        for round_number, scale in enumerate([1, 2.0**20, 2.0**20, 2.0**-20, 1], start=1):
            simulation.workload.scale = scale
            view = run_to_round(simulation, round_number)
            assert (len(list_included_names(view)), view.rejected) == (sum(sites), [])
        simulation.finish()


def corrupt_sums(host, monkeypatch, value):
    host.has_had_hardware_fault = True
    sum_weighted = host.peer.layout.sum_weighted

    def sum_wrongly(offset, terms):
        result = sum_weighted(offset, terms)
        np.frombuffer(result, np.float32)[0] = value
        return result

    monkeypatch.setattr(host.peer.layout, "sum_weighted", sum_wrongly)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
@pytest.mark.parametrize("role", ["relay", "hub", "coordinator"])
def test_peer_that_computes_wrong_sums_never_reaches_the_model(role, value, monkeypatch):
    config = create_config(create_sites(5, 5, 5))
    relay_ids = predict_relay_ids(config, 1, base_round=1)
    with Simulation(config, 1) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, role, relay_ids)
        corrupt_sums(host, monkeypatch, value)
        assert len(run_to_round(simulation, 2).updates) == 15
        simulation.finish()


@pytest.mark.parametrize("max_staleness", [0, 288])
@pytest.mark.parametrize("faulty_id", [0, 5, 12], ids=["large site", "large site", "pair"])
def test_mixed_batch_is_split_and_included_in_the_same_round(faulty_id, max_staleness, monkeypatch):
    settings = Settings(round_period=100.0, collect_timeout=180.0, max_staleness=max_staleness)
    disable_prediction(monkeypatch)
    with Simulation(create_config(create_sites(12, 2, 3), settings=settings), faulty_id) as simulation:
        run_to_round(simulation, 1)
        faulty = simulation.workload.faulty_host = simulation.hosts[faulty_id]
        frames = record_frames(simulation)

        view = run_to_round(simulation, 2)

        assert count_uploads(frames, (faulty_id, 1)) == 2
        assert list_clipped_names(view) == [faulty.name]
        assert list_included_names(view) == sorted(host.name for host in simulation.hosts)
        assert simulation.now < 180, "the round waited for the collect timeout"
        simulation.wait_for_round(6)  # A rejected update and a capped count follow.
        simulation.finish()
        assert [len(simulation.history.views[number].updates) for number in range(3, 7)] == [17, 16, 17, 17]


@pytest.mark.parametrize("seed", range(980200, 980203))
@pytest.mark.parametrize("uplink_mbit", [0.4, 0.125])
def test_updates_of_a_slow_site_whose_batch_was_mixed_are_included(seed, uplink_mbit, monkeypatch):
    """An upload takes 63 or 200 s, so the second one ends after the collect timeout. The absurd update is the third."""
    config = create_config(
        (Site(3, uplink_mbit, 100.0), *[Site(3, 100.0, 100.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=80.0, max_staleness=0),
        training_time=3.0,
        coordinates_per_peer=2**16,
    )
    disable_prediction(monkeypatch)
    with Simulation(config, seed) as simulation:
        run_first_round_on_fast_uplink(simulation, 0)
        simulation.workload.faulty_host = simulation.hosts[0]

        updates = wait_for_updates(simulation, 1, 4 * 25 / uplink_mbit + 160)

        faulty, *others = simulation.hosts
        simulation.wait_for_round(simulation.history.latest_round, others)
        assert [name for name, update in updates.items() if update.clip_factor < 1] == [faulty.name]
        assert decode_bitmap(others[-1].ledger.record.size_history.clipped_peers) == 1 << faulty.id
        simulation.finish()


def test_slow_site_does_not_extend_a_round_with_a_second_batch_past_the_limit_of_p5(monkeypatch):
    """An upload of the last site takes 640 s. The absurd update is in the batch of a fast site."""
    config = create_config(
        (*[Site(3, 500.0, 500.0)] * 4, Site(1, 1.0, 100.0)),
        settings=Settings(round_period=100.0, collect_timeout=80.0, max_staleness=0),
        training_time=10.0,
        scaled_model_bytes=80e6,
    )
    disable_prediction(monkeypatch)
    with Simulation(config, 1) as simulation:
        run_to_round(simulation, 1)
        simulation.workload.faulty_host = simulation.hosts[0]

        view = run_to_round(simulation, 2)

        assert (list_clipped_names(view), len(view.updates)) == ([simulation.hosts[0].name], 12)
