"""The switch to the compact precision does not round tied tensors apart in silence."""

import numpy as np
import pytest

from hubfleet.cli.tie_check import find_undeclared_ties
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.layout import Layout
from hubfleet.model.ties import View
from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_controls import commit

MATRIX = np.random.default_rng(0).standard_normal((100, 64), np.float32)
TIES = ((View("embedding"), View("head")),)
SWITCH = "members", "update", "--precision", "compact"


@pytest.mark.parametrize(
    ("embedding", "head", "ties", "expected"),
    [
        (MATRIX, MATRIX, (), [["embedding", "head"]]),
        (MATRIX, MATRIX.T.copy(), (), [["embedding", "head"]]),
        (MATRIX, MATRIX, TIES, []),
        (MATRIX, -MATRIX, (), []),
        (0 * MATRIX**2, 0 * MATRIX**2, (), []),
        (MATRIX[:64], MATRIX[:64], (), []),
    ],
    ids=["equal", "transposed", "declared", "different", "constant", "never rounded"],
)
def test_only_rounded_tensors_with_the_same_values_are_undeclared_ties(embedding, head, ties, expected):
    model = encode_weights({"embedding": embedding, "head": head})
    assert find_undeclared_ties(Layout(extract_header(model), [], ties), model) == expected


def test_switch_is_refused_until_the_ties_are_declared_or_denied(create_workload, tmp_path):
    fleet, path = create_workload().fleet, tmp_path / "model.safetensors"
    weights = {"embedding": MATRIX, "head": MATRIX}
    path.write_bytes(encode_weights(weights))
    commit(fleet, "model", "set", "--file", path)

    result = run_as_admin(fleet, fleet.names[0], *SWITCH)

    assert result.returncode and "'embedding' = 'head'" in result.stderr
    assert commit(fleet, *SWITCH, "--allow-untied")  # It would commit nothing after an earlier switch.
    commit(fleet, "members", "update", "--precision", "exact")
    path.write_bytes(encode_weights(weights, TensorKinds((), TIES).encode_metadata()))
    commit(fleet, "model", "set", "--file", path)
    assert commit(fleet, *SWITCH)
