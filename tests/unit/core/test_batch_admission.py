import itertools

import numpy as np
import pytest

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.manifest import Manifest
from hubfleet.ledger.bitmap import list_bits
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from tests.unit.core.builders import commit_round, create_ledger, create_manifest, create_roster

LAYOUT = Layout(extract_header(encode_weights({"weight": np.zeros(4, np.float32)})))
LEDGER = create_ledger(create_roster(6, max_staleness=1))


def test_overlapping_batch_is_refused_whole_and_its_remainder_is_accepted():
    admission = BatchAdmission(LEDGER, LAYOUT)
    assert admission.add(create_manifest(0, 1, 2)) == []
    assert admission.add(create_manifest(3, 2, 1)) == [(2, 0), (1, 0)]
    assert list_bits(admission.contributors) == [0, 1, 2]
    assert admission.add(create_manifest(3)) == []
    assert admission.accepted == [create_manifest(0, 1, 2), create_manifest(3)]


def test_repeated_submission_succeeds_and_counts_once():
    admission = BatchAdmission(LEDGER, LAYOUT)
    assert [admission.add(create_manifest(0, 1)) for _ in range(2)] == [[], []]
    assert admission.accepted == [create_manifest(0, 1)]


def test_other_update_with_the_same_key_conflicts():
    admission = BatchAdmission(LEDGER, LAYOUT)
    admission.add(create_manifest(0))
    assert admission.add(create_manifest(0, variant=1)) == [(0, 0)]


def test_overlap_is_found_inside_a_nested_batch():
    admission = BatchAdmission(LEDGER, LAYOUT)
    admission.add(create_manifest(2))
    assert admission.add(Manifest.combine([create_manifest(0), create_manifest(1, 2)])) == [(2, 0)]


def test_one_peer_may_contribute_for_two_base_rounds():
    admission = BatchAdmission(commit_round(LEDGER), LAYOUT)
    assert [admission.add(create_manifest(0, base_round=base_round)) for base_round in (0, 1)] == [[], []]
    assert len(admission.accepted) == 2


@pytest.mark.parametrize(
    "key",
    [(0, 1), (0, 0), (1, 3), (6, 2)],
    ids=["settled", "settled below the window", "future base round", "not enrolled"],
)
def test_invalid_key_is_refused(key):
    admission = BatchAdmission(
        commit_round(commit_round(LEDGER, create_manifest(0)), create_manifest(0, base_round=1)), LAYOUT
    )
    assert admission.add(create_manifest(key[0], base_round=key[1])) == [key]
    assert (admission.accepted, admission.contributors) == ([], 0)


def test_open_key_below_the_window_is_accepted():
    assert BatchAdmission(commit_round(commit_round(LEDGER)), LAYOUT).add(create_manifest(1)) == []


def test_resubmitted_remainders_cover_each_key_once_in_any_arrival_order():
    for batches in itertools.permutations([{0, 1, 2}, {2, 3}, {3, 4, 5}, {0, 5}, {1}]):
        admission = BatchAdmission(LEDGER, LAYOUT)
        for peer_ids in batches:
            conflicts = admission.add(create_manifest(*peer_ids))
            if remainder := peer_ids - {peer_id for peer_id, _ in conflicts}:
                assert admission.add(create_manifest(*remainder)) == []
        record = commit_round(LEDGER, *admission.accepted).record
        assert sorted(update.peer for update in record.updates) == list(range(6))
