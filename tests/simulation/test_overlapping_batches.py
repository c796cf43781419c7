"""Updates that reach the hubs in two batches. finish() audits that each is in the weights exactly once."""

import pytest

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.vector_store import VectorKind
from simulator import Simulation, create_sites
from tests.simulation.fleets import assert_round_includes_every_peer, create_config, run_to_round
from tests.simulation.internals import list_offers, list_site_tree, record_frames

SEEDS = range(2)


def find_site_without_hub(simulation):
    return min(set(simulation.roster.by_site) - {hub.site for hub in simulation.find_hosts_with_role("hub")})


def wait_for_held_keys(simulation, frames, relay, base_round):
    """Run until relay holds updates of two other peers, and return their keys."""

    def get_held_keys():
        offers = [frame for frame in list_offers(frames, VectorKind.UPDATE) if frame.destination is relay]
        keys = {key for frame in offers for key in frame.request.manifest.keys}
        return {key for key in keys if key[1] == base_round}

    simulation.run_until(lambda: len(get_held_keys()) >= 2, 120, f"two updates on {relay}")
    keys = get_held_keys()
    simulation.run_for(0.5)
    return keys


@pytest.fixture
def refused_keys(monkeypatch):
    """The keys for which a coordinator refused a batch, because an accepted batch contains them."""
    keys, add_manifest = set(), BatchAdmission.add

    def add_and_record(admission, manifest):
        conflicts = add_manifest(admission, manifest)
        keys.update(key for key in conflicts if any(key in other.keys for other in admission.accepted))
        return conflicts

    monkeypatch.setattr(BatchAdmission, "add", add_and_record)
    return keys


@pytest.mark.parametrize("seed", SEEDS)
def test_updates_in_overlapping_batches_are_included_once(seed, refused_keys):
    """The root relay is cut off from its site only, so it and its successor both reach the hubs."""
    with Simulation(create_config(create_sites(6, 6, 6)), seed) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(3.0)
        frames = record_frames(simulation)
        root, *others = list_site_tree(simulation, find_site_without_hub(simulation), base_round=1)
        simulation.workload.submit_delays[simulation.find_hosts_with_role("hub")[0]] = 100.0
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
        simulation.workload.submit_delays[simulation.hosts[-1]] = 100.0
        held_keys = wait_for_held_keys(simulation, frames, root, base_round=1)

        def get_offered_keys(is_selected, *kinds):
            offers = filter(is_selected, list_offers(frames, *kinds))
            return {key for frame in offers for key in frame.request.manifest.keys}

        root.pause()
        frames.clear()
        simulation.run_until(
            lambda: (
                held_keys <= get_offered_keys(lambda frame: frame.destination is not root, VectorKind.UPDATE)
            ),
            30,
            "the senders to bypass the paused relay",
        )
        assert simulation.history.latest_round == 1
        root.resume()

        assert_round_includes_every_peer(simulation, 2)
        assert held_keys & get_offered_keys(lambda frame: frame.source is root, VectorKind.SHARD)
        assert held_keys & get_offered_keys(
            lambda frame: frame.source is not root, VectorKind.SHARD, VectorKind.BATCH
        )
        simulation.finish()
