"""One host computes wrong weights, limits or metrics, and agrees with its own checksums."""

import asyncio
import io

import msgspec
import pytest

from hubfleet.aggregation import admission, manifest
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.codec.checksum import combine_checksums
from hubfleet.ledger.roster import Settings
from hubfleet.updates.updates import Updates
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, find_host_with_role, predict_relay_ids, run_to_round
from tests.simulation.test_faulty_machines import list_accused

LOSS = 2.0
ROUND_FAULTS = {
    "coefficients": (admission, "compute_coefficients", lambda pairs: [(4 * a, 4 * b) for a, b in pairs]),
    "negative coefficients": (admission, "compute_coefficients", lambda pairs: [(-a, -b) for a, b in pairs]),
    "clipping": (Limits, "compute_clip_factor", lambda factor: factor / 2),
    "rejections": (Limits, "find_rejection_reason", lambda reason: "outlier"),
    "metrics": (admission, "merge_metrics", lambda metrics: {"loss": (9.0, 1)}),
    "history": (Limits, "build_history", lambda item: msgspec.structs.replace(item, peak_norms=(1e9,) * 3)),
}


@pytest.fixture(autouse=True)
def add_metric(monkeypatch):
    submit = Updates.submit
    monkeypatch.setattr(
        Updates, "submit", lambda self, *arguments: submit(self, *arguments[:3], {"loss": LOSS})
    )


def corrupt_result(host, monkeypatch, owner, name, change_result):
    host.has_had_hardware_fault = True
    function = getattr(owner, name)

    def call_function(*arguments, **options):
        result = function(*arguments, **options)
        return change_result(result) if asyncio._get_running_loop() is host.loop else result

    monkeypatch.setattr(owner, name, call_function)


def use_equal_shares(vector):
    if len(vector.terms) == 1:
        return vector
    terms = [(1 / len(vector.terms), entry) for _, entry in vector.terms]
    checksum = combine_checksums([(share, entry.manifest.checksum) for share, entry in terms])
    return WeightedSum(msgspec.structs.replace(vector.manifest, checksum=checksum), terms)


def assert_fault_is_contained(config, role, monkeypatch, fault, relay_ids=()):
    """finish() compares the weights with the formula, and finds an ordinary update that is clipped or rejected."""
    timeline = io.StringIO()
    with Simulation(config, 1, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, role, relay_ids)
        corrupt_result(host, monkeypatch, *fault)

        views = [run_to_round(simulation, number) for number in range(2, 5)]

        assert max(host.peer.components.context.ledger.record.size_history.peak_norms) < 1e9
        assert [len(view.updates) for view in views] == [len(simulation.hosts)] * 3
        simulation.finish()
    assert [view.metrics["loss"] for view in views] == pytest.approx([LOSS] * 3)
    assert list_accused(timeline) == [host.name]
    assert host.name not in views[-1].hubs


@pytest.mark.parametrize("fault", ROUND_FAULTS)
def test_wrong_content_of_a_coordinator_is_not_committed(fault, monkeypatch):
    config = create_config(create_sites(3, 3, 3, 3))
    assert_fault_is_contained(config, "coordinator", monkeypatch, ROUND_FAULTS[fault])


@pytest.mark.parametrize("site_sizes", [(1, 1, 1), (3, 3)], ids=str)
def test_coordinator_that_is_the_only_hub_is_checked(site_sizes, monkeypatch):
    settings = Settings(round_period=0.0, collect_timeout=180.0, hub_count=1)
    config = create_config(create_sites(*site_sizes), settings=settings)
    assert_fault_is_contained(config, "coordinator", monkeypatch, ROUND_FAULTS["coefficients"])


def test_hub_that_disagrees_with_a_correct_coordinator_is_named(monkeypatch):
    config = create_config(create_sites(3, 3, 3, 3))
    assert_fault_is_contained(config, "hub", monkeypatch, ROUND_FAULTS["coefficients"])


@pytest.mark.parametrize(
    "fault",
    [
        (WeightedSum, "from_entries", use_equal_shares),
        (manifest, "collect_metrics", lambda metrics: {"loss": ((9.0, 1),)}),
    ],
    ids=["shares", "metrics"],
)
def test_wrong_batch_of_a_relay_is_not_committed(fault, monkeypatch):
    config = create_config(create_sites(3, 3, 3, 3))
    assert_fault_is_contained(config, "relay", monkeypatch, fault, predict_relay_ids(config, 1, base_round=1))
