"""A hub keeps rounded shards in memory while they fit, and the rest in files."""

import pytest

from hubfleet.aggregation.vector_files import VectorFiles
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.ledger.roster import Precision, Settings
from simulator import Simulation, create_sites
from tests.simulation.fleets import assert_round_includes_every_peer, create_config


def create_fleet_config(precision):
    settings = Settings(round_period=0.0, collect_timeout=180.0, precision=precision, hub_count=2)
    return create_config(create_sites(2, 2, 2), settings=settings, dense_value_count=2**16)


@pytest.fixture
def written_shards(monkeypatch):
    entries, write_blocks = set(), VectorFiles.write_blocks

    def record_entry(files, entry, *arguments):
        entries.update([entry] if entry.is_shard else [])
        write_blocks(files, entry, *arguments)

    monkeypatch.setattr(VectorFiles, "write_blocks", record_entry)
    return entries


@pytest.mark.parametrize("precision", Precision)
def test_only_exact_shards_are_written_and_a_commit_frees_the_others(written_shards, precision):
    with Simulation(create_fleet_config(precision)) as simulation:
        assert_round_includes_every_peer(simulation, 1)

        assert bool(written_shards) == (precision == Precision.EXACT)
        assert not any(host.peer.components.vector_store._files.buffered_bytes for host in simulation.hosts)


@pytest.mark.parametrize("limit_bytes", [3_000, 20_000])
def test_shard_beyond_the_limit_is_summed_from_memory_and_its_file(monkeypatch, written_shards, limit_bytes):
    monkeypatch.setattr(VectorStore, "get_buffer_limit", lambda store: limit_bytes)
    monkeypatch.setattr(VectorStore, "take_running_sums", lambda store, entries, index: [])
    with Simulation(create_fleet_config(Precision.COMPACT)) as simulation:
        assert_round_includes_every_peer(simulation, 1)
        simulation.finish()

        assert any(entry.buffers for entry in written_shards)
        assert all(sum(map(len, entry.buffers.values())) < limit_bytes for entry in written_shards)
