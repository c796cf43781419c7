"""The switch to the compact precision does not round tied tensors apart in silence."""

import numpy as np
import pytest

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.tie_check import find_undeclared_ties
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.layout import Layout
from hubfleet.model.ties import View
from hubfleet.provisioning.admin import AdminDirectory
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


def test_model_from_before_the_declaration_keeps_the_ties_that_hold_in_it(create_workload, tmp_path):
    fleet, path = create_workload().fleet, tmp_path / "model.safetensors"
    equal = {"embedding": MATRIX, "head": MATRIX}

    def set_file(weights, kinds=None):
        path.write_bytes(encode_weights(weights, kinds and kinds.encode_metadata()))
        return commit(fleet, "model", "set", "--file", path)

    def read_ties():
        return client.get_ledger().find_model_format(genesis).ties

    client = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0]))
    genesis = AdminDirectory(fleet.directory / "fleet" / "admin").read_genesis()
    separate_round = set_file({"embedding": MATRIX, "head": -MATRIX})
    undeclared_round = set_file(equal)
    set_file(equal, TensorKinds((), TIES))

    commit(fleet, "model", "set", "--round", undeclared_round)
    assert read_ties() == TIES
    set_file(dict.fromkeys(equal, 2 * MATRIX))
    assert read_ties() == TIES
    commit(fleet, "model", "set", "--round", separate_round)
    assert read_ties() == ()
    commit(fleet, "model", "set", "--round", undeclared_round)
    assert read_ties() == TIES
    set_file(equal, TensorKinds(()))
    assert read_ties() == ()
    set_file(equal)
    assert read_ties() == ()


def create_tie(names):
    return tuple(map(View, names))


@pytest.fixture
def tied_fleet(create_workload, tmp_path):
    """Return a fleet, and a function that sets a model with the given ties and returns its round."""
    fleet, path = create_workload().fleet, tmp_path / "model.safetensors"

    def set_model(*groups):
        kinds = TensorKinds((), tuple(map(create_tie, groups)))
        path.write_bytes(encode_weights(dict.fromkeys("abcdefg", MATRIX), kinds.encode_metadata()))
        return commit(fleet, "model", "set", "--file", path)

    return fleet, set_model


def read_current_ties(fleet):
    client = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0]))
    genesis = AdminDirectory(fleet.directory / "fleet" / "admin").read_genesis()
    return set(client.get_ledger().find_model_format(genesis).ties)


def test_rollback_to_a_round_with_ties_keeps_the_later_ones(tied_fleet):
    fleet, set_model = tied_fleet
    round_number = set_model("ab", "fg")
    set_model("abc", "de")
    commit(fleet, "model", "set", "--round", round_number)
    assert read_current_ties(fleet) == set(map(create_tie, ("abc", "de", "fg")))


def test_export_keeps_the_ties_that_a_rollback_has_added(tied_fleet, tmp_path):
    fleet, set_model = tied_fleet
    round_number = set_model()
    set_model("ab")
    round_number = commit(fleet, "model", "set", "--round", round_number)
    client = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0]))
    (path := tmp_path / "export.safetensors").write_bytes(client.get_model_file(round_number))
    commit(fleet, "model", "set", "--file", path)
    assert read_current_ties(fleet) == {create_tie("ab")}
    commit(fleet, "model", "set", "--file", path, "--allow-untied")
    assert read_current_ties(fleet) == set()
    commit(fleet, "model", "set", "--file", path)
    assert read_current_ties(fleet) == set()


def test_tie_outlasts_a_model_that_lacks_one_of_its_tensors(tied_fleet, tmp_path):
    (fleet, set_model), path = tied_fleet, tmp_path / "other.safetensors"
    set_model("ab")
    path.write_bytes(encode_weights(dict.fromkeys("ac", MATRIX), TensorKinds(()).encode_metadata()))
    commit(fleet, "model", "set", "--file", path)
    path.write_bytes(encode_weights(dict.fromkeys("ab", MATRIX)))
    commit(fleet, "model", "set", "--file", path)
    assert read_current_ties(fleet) == {create_tie("ab")}
