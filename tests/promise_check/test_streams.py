"""A fault is aimed only at a stream in progress, and a wrong weight in one block is found."""

from collections import Counter

import numpy as np
import pytest

from promise_check.feature_scenarios.streams import Stream, find_stream
from promise_check.rounding import BLOCK_VALUE_COUNT, list_block_violations

SITE, HUBS = ["root", "relay", "owner", "leaf"], ["hub", "other_hub"]
TRAFFIC = {
    ("root", "relay"): 103,
    ("relay", "root"): 140,
    ("owner", "relay"): 50,
    ("leaf", "root"): 50,
    ("root", "hub"): 30,
}
ERROR_BOUND = 0.1


def test_stream_has_the_incomplete_input_of_the_lowest_level():
    assert find_stream(Counter(TRAFFIC), SITE, HUBS, 100) == Stream(
        "owner", "relay", "relay", "root", ("hub",)
    )


@pytest.mark.parametrize(
    "changes",
    [
        {("root", "hub"): 2},
        {("owner", "relay"): 103, ("leaf", "root"): 103},
        {("relay", "other_hub"): 30},
        {("root", "hub"): 80},
    ],
    ids=["no upload", "complete inputs", "two roots", "another batch"],
)
def test_traffic_without_a_stream_in_progress_triggers_no_fault(changes):
    assert find_stream(Counter(TRAFFIC | changes), SITE, HUBS, 100) is None


def test_upload_of_a_hub_is_not_the_stream_of_its_site():
    assert find_stream(Counter(TRAFFIC), SITE, [*HUBS, "root"], 100) is None


@pytest.mark.parametrize(
    ("name", "weight", "expected"),
    [
        ("included", 0, []),
        ("included", 0.02, ["bias"]),
        ("included", -0.02, ["bias"]),
        ("foreign", 0.1, ["RMS"]),
    ],
)
def test_wrong_weight_in_one_block_is_a_violation(name, weight, expected):
    generator, size = np.random.default_rng(0), 8 * BLOCK_VALUE_COUNT + 10
    deltas = {item: generator.normal(size=size) for item in ("included", "foreign")}
    errors, block = generator.normal(0, ERROR_BOUND, size), slice(BLOCK_VALUE_COUNT, 2 * BLOCK_VALUE_COUNT)
    errors[block] += weight * deltas[name][block]
    violations = list_block_violations(errors, {"included": deltas["included"]}, ERROR_BOUND)
    assert [message.split()[2] for message in violations] == expected
