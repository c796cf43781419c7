"""Random runs in the compact precision, and the planted bugs that its checks must find."""

import asyncio
import io
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from hubfleet.aggregation import admission
from hubfleet.codec import dither, entropy, quantization
from hubfleet.ledger.roster import Precision, Settings
from simulator import FleetConfig, Simulation, Violation, create_sites
from simulator import workload as workload_module
from simulator.runner import FIRST_COMPACT_SEED, run_seed
from tests.simulation.fleets import create_config, find_host_with_role, predict_relay_ids, run_to_round
from tests.simulation.test_controls import commit_change
from tests.simulation.test_faulty_machines import list_accused

CONFIG = FleetConfig(
    create_sites(3, 2, 1),
    Settings(round_period=0.0, collect_timeout=15.0, precision=Precision.COMPACT),
    irregular_update_probability=0.0,
    dense_value_count=8192,
)


@pytest.mark.parametrize("seed", range(FIRST_COMPACT_SEED, FIRST_COMPACT_SEED + 24))
def test_seed_has_no_violation(seed):
    assert run_seed(seed).violation is None, f"replay with: python -m simulator replay {seed} --log"


@pytest.mark.parametrize("seed", range(4))
def test_switches_with_pending_updates_have_no_violation(seed):
    result = run_seed(seed, (5, 9), change_probability=1.0, fault_names=["change_precision"])

    assert result.violation is None
    assert 0 < result.compact_round_count < result.round_count


@pytest.mark.parametrize("role", ["relay", "hub", "coordinator"])
@pytest.mark.parametrize("kernel", ["encode_codes", "decode_codes"])
def test_wrong_coding_is_not_committed_and_only_its_peer_is_named(kernel, role, monkeypatch):
    settings = Settings(round_period=0.0, collect_timeout=180.0, precision=Precision.COMPACT)
    config = create_config(create_sites(3, 3, 3, 3), settings=settings, dense_value_count=2**16)
    relay_ids, timeline = predict_relay_ids(config, 1, base_round=1), io.StringIO()
    function = getattr(entropy, kernel)
    with Simulation(config, 1, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, role, relay_ids)
        host.has_had_hardware_fault = True

        def return_zeros(codes, *arguments):
            if asyncio._get_running_loop() is not host.loop:
                return function(codes, *arguments)
            return 0 * function(codes, *arguments) if kernel == "decode_codes" else function(0 * codes)

        with monkeypatch.context() as patches:
            patches.setattr(entropy, kernel, return_zeros)
            others = simulation.list_other_hosts([host])
            simulation.wait_for_round(2, others)
            simulation.run_until(lambda: 2 in simulation.history.views, 10, "the round's view")
        simulation.finish()
    assert {update.peer for update in simulation.history.views[2].updates} >= {item.name for item in others}
    assert list_accused(timeline) == [host.name]


def test_relay_that_encodes_only_its_sums_wrongly_delays_no_update(monkeypatch):
    settings = Settings(round_period=0.0, collect_timeout=180.0, precision=Precision.COMPACT)
    config = create_config(create_sites(3, 3, 3, 3), settings=settings, dense_value_count=2**16)
    relay_ids, timeline = predict_relay_ids(config, 1, base_round=1), io.StringIO()
    with Simulation(config, 1, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, "relay", relay_ids)
        host.has_had_hardware_fault = True
        codec = host.peer.components.vector_store.codec
        encode_chunks = codec.encode_chunks

        def return_zeros(chunks, values, rounding, is_update=False):
            run = encode_chunks(chunks, values, rounding, is_update)
            return run if is_update else run._replace(chunks=[b""] * len(chunks))

        monkeypatch.setattr(codec, "encode_chunks", return_zeros)

        assert len(run_to_round(simulation, 2).updates) == 12
    assert list_accused(timeline) == [host.name]


def run_rounds():
    with Simulation(CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(12)
        simulation.finish()
        return simulation.history.views


def plant_rounding(monkeypatch, get_dither):
    """The planted rounding reports its true squared error, so only its bias can show it."""

    def round_values(values, step, seed, codes):
        rng = np.random.default_rng(list(seed))
        codes[:] = np.floor(values / step.size + get_dither(rng, len(values)))
        squared_error = float(np.square(codes * values.dtype.type(step.size) - values).sum())
        return quantization.RoundedValues(codes, squared_error, b"", 0.0)

    monkeypatch.setattr(quantization, "MIN_SUBTRACTIVE_VARIANCE_RATIO", np.inf)
    monkeypatch.setattr(quantization, "round_values", round_values)


def plant_floor(monkeypatch):
    plant_rounding(monkeypatch, lambda rng, count: 0.0)


def plant_rounding_to_nearest(monkeypatch):
    plant_rounding(monkeypatch, lambda rng, count: 0.5)


def plant_constant_seed(monkeypatch):
    plant_rounding(monkeypatch, lambda rng, count: np.random.default_rng(0).random(count))


def plant_shifted_subtractive_dither(monkeypatch):
    """The encoder adds a twentieth of a code more than the decoder subtracts, and reports its true squared error."""
    round_values, table = quantization.round_values, dither.generate_table()
    shifted_table = table._replace(fractions=table.fractions + np.float32(0.05))

    def round_with_shift(values, step, *arguments):
        with monkeypatch.context() as patch:
            if step.is_subtractive:
                patch.setattr(dither, "generate_table", lambda: shifted_table)
                patch.setattr(quantization, "_MAX_RESIDUAL_STEPS", np.inf)
            return round_values(values, step, *arguments)

    monkeypatch.setattr(quantization, "round_values", round_with_shift)


def plant_error_factor(monkeypatch, factor):
    round_values = quantization.round_values

    def understate_error(*arguments):
        rounded = round_values(*arguments)
        return rounded._replace(squared_error=factor * rounded.squared_error, max_error=0.0)

    monkeypatch.setattr(quantization, "round_values", understate_error)


def plant_understated_bound(monkeypatch):
    plant_error_factor(monkeypatch, 0.7)


def plant_unreported_rounding(monkeypatch):
    plant_error_factor(monkeypatch, 0)


def plant_update_factor(monkeypatch, factor, part, min_sample_count=1):
    """The fleet sums factor times a part of one update, which its record lists as usual."""
    create_delta, planted = workload_module.create_delta, []

    def create_scaled_delta(config, submission):
        vector = create_delta(config, submission)
        if (
            submission.peer == "p0"
            and submission.base_round >= 3
            and submission.sample_count >= min_sample_count
        ):
            planted.append(submission)
        if submission in planted[:1]:
            vector[part] *= factor
        return vector

    monkeypatch.setattr(workload_module, "create_delta", create_scaled_delta)


def plant_dropped_update(monkeypatch):
    plant_update_factor(monkeypatch, 0, slice(None))


def plant_doubled_update(monkeypatch):
    plant_update_factor(monkeypatch, 2, slice(None))


def plant_dropped_rounded_tensor(monkeypatch):
    """The rounding error hides this tensor of an update with a few percent of its round's samples."""
    plant_update_factor(monkeypatch, 0, slice(CONFIG.coordinate_count, None), min_sample_count=200)


def test_every_round_with_updates_is_rounded():
    views = [view for view in run_rounds().values() if view.updates]

    assert len(views) >= 12
    assert all(view.precision == "compact" and view.error_bounds for view in views)


@pytest.mark.parametrize(
    ("plant_bug", "message_pattern"),
    [
        (plant_floor, "precision .* (bias|the record's bound)"),
        (plant_rounding_to_nearest, "precision .* bias"),
        (plant_constant_seed, "precision .* (bias|the record's bound)"),
        (plant_shifted_subtractive_dither, "precision .* bias .* upwards"),
        (plant_understated_bound, "precision .* the record's bound"),
        (plant_unreported_rounding, "precision .* (no bound|the record's bound)"),
        (plant_dropped_update, "P3 .* weight"),
        (plant_doubled_update, "P3 .* weight"),
        (plant_dropped_rounded_tensor, "precision .* the record's bound"),
    ],
)
def test_planted_bug_is_found(monkeypatch, plant_bug, message_pattern):
    plant_bug(monkeypatch)

    with pytest.raises(Violation, match=message_pattern):
        run_rounds()


def run_switch_to_exact():
    """The updates of one site are rounded before the switch, and all are above max_update_norm."""
    settings = msgspec.structs.replace(CONFIG.settings, max_update_norm=0.5)
    with Simulation(replace(CONFIG, settings=settings, spare_site_indexes=(0,))) as simulation:
        run_to_round(simulation, 2)
        site = [host for host in simulation.hosts if host.site == "s1"]
        cut_id = simulation.partition(site, simulation.list_other_hosts(site))
        simulation.run_for(30.0)
        exact_settings = msgspec.structs.replace(settings, precision=msgspec.UNSET)
        simulation.wait_for_round(commit_change(simulation, settings=exact_settings) + 1)
        simulation.heal_partition(cut_id)
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        simulation.finish()


def test_rounded_update_has_its_margin_after_a_switch_to_exact():
    run_switch_to_exact()


def test_missing_margin_after_a_switch_to_exact_is_found(monkeypatch):
    monkeypatch.setattr(
        admission, "_list_measured_updates", lambda manifest, ledger: manifest.measured_updates
    )

    with pytest.raises(Violation, match=r"P3 .* scales .* max_update_norm is 0\.4"):
        run_switch_to_exact()
