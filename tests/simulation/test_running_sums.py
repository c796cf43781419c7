"""A hub and a relay sum rounded batches as they arrive. Simulation.finish checks the weights of every round."""

import asyncio
import io

import pytest

from hubfleet.aggregation import running_sum, weighted_sum
from hubfleet.aggregation.vector_files import VectorFiles
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.runtime.memory_limit import API_BUFFER_COUNT, PEER_BUFFER_COUNT, ROUND_BUFFER_COUNT, MemoryLimit
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round
from tests.simulation.test_faulty_machines import list_accused

SETTINGS = Settings(round_period=0.0, collect_timeout=180.0, precision=Precision.COMPACT)
CONFIG = create_config(create_sites(2, 2, 2, 1), settings=SETTINGS, dense_value_count=2**16)


def test_hub_reads_no_ordinary_batch_after_the_close(monkeypatch):
    compute_sum, term_counts = running_sum.compute_sum, []

    def compute_without_reads(codec, sums, terms, variances, read_chunk):
        if not terms[0][1].is_shard:
            return compute_sum(codec, sums, terms, variances, read_chunk)
        term_counts.append(len(terms))
        return compute_sum(codec, sums, terms, variances, None)

    monkeypatch.setattr(weighted_sum, "compute_sum", compute_without_reads)
    with Simulation(CONFIG, 1) as simulation:
        run_to_round(simulation, 2)
        monkeypatch.undo()
        chunk_count = len(simulation.hosts[0].peer.components.vector_store.chunk_layout.chunks)
        simulation.finish()
    assert len(term_counts) > 1.5 * chunk_count and set(term_counts) == {4}


def test_relay_with_several_inputs_sums_them_on_arrival(monkeypatch):
    compute_sum, term_counts = running_sum.compute_sum, []

    def count_added_terms(codec, sums, terms, *arguments):
        if not terms[0][1].is_shard:
            term_counts.append(len(sums[0].terms))
        return compute_sum(codec, sums, terms, *arguments)

    monkeypatch.setattr(weighted_sum, "compute_sum", count_added_terms)
    with Simulation(
        create_config(create_sites(8, 1), settings=SETTINGS, dense_value_count=2**16), 1
    ) as simulation:
        assert len(run_to_round(simulation, 2).updates) == 9
        simulation.finish()
    assert term_counts and min(term_counts) >= 4


def test_wrong_running_sum_is_not_committed_and_only_its_hub_is_named(monkeypatch):
    accumulate_codes, timeline = running_sum.accumulate_codes, io.StringIO()
    with Simulation(CONFIG, 1, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, "hub")
        host.has_had_hardware_fault = True

        def accumulate_wrongly(total, coefficients, rows):
            is_faulty = asyncio._get_running_loop() is host.loop
            accumulate_codes(total, [item * (0.99 if is_faulty else 1) for item in coefficients], rows)

        monkeypatch.setattr(running_sum, "accumulate_codes", accumulate_wrongly)
        view = run_to_round(simulation, 2)
        monkeypatch.undo()
        simulation.finish()
    assert (len(view.updates), list_accused(timeline)) == (7, [host.name])


def measure_peak_sums(monkeypatch):
    """Return the largest size of one peer's running sums, in models, under the documented memory limit."""
    add_to_sums, byte_counts = VectorFiles._add_to_running_sums, []

    def record_size(files, entry, pieces):
        add_to_sums(files, entry, pieces)
        byte_counts.append(sum(item.byte_count for item in files.running_sums.values()))

    monkeypatch.setattr(VectorFiles, "_add_to_running_sums", record_size)
    settings = Settings(round_period=0.0, collect_timeout=180.0, precision=Precision.COMPACT, hub_count=1)
    config = create_config(create_sites(*[9] + [1] * 8), settings=settings, dense_value_count=2**16)
    with Simulation(config, 1) as simulation:
        model_size = len(simulation.initial_model)
        for host in simulation.hosts:
            host.memory_limit = MemoryLimit("the limit", PEER_BUFFER_COUNT * model_size)
        assert len(run_to_round(simulation, 2).updates) == 17
        simulation.finish()
    return max(byte_counts) / model_size


def test_sums_fit_beside_a_round_in_the_documented_memory(monkeypatch):
    # A role exceeds its half by at most the last input.
    assert 1 < measure_peak_sums(monkeypatch) <= (PEER_BUFFER_COUNT - ROUND_BUFFER_COUNT) / 2 + 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sums and the API count on the same memory")
def test_sums_fit_beside_a_round_and_the_api_transfers_in_the_documented_memory(monkeypatch):
    """The sums are measured. The other buffers are those that the peer admits."""
    slot_count = MemoryLimit("the limit", PEER_BUFFER_COUNT).count_transfer_slots(1)
    buffer_count = ROUND_BUFFER_COUNT + slot_count * API_BUFFER_COUNT

    assert buffer_count + measure_peak_sums(monkeypatch) <= PEER_BUFFER_COUNT
