import dataclasses

import msgspec
import pytest

from hubfleet.ledger.ledger import Snapshot
from hubfleet.ledger.record import Commit, EncodedRecord, ModelManifest, Rejection
from hubfleet.ledger.settled import SettledKeys
from tests.unit.core.builders import (
    build_next_record,
    commit_round,
    create_ledger,
    create_manifest,
    create_roster,
    create_update,
)


@pytest.fixture
def ledger():
    """Round 1, which includes the update of peer 0 for base round 0."""
    return commit_round(create_ledger(create_roster(5)), create_manifest(0))


def test_settling_closes_exactly_one_key_and_leaves_the_old_set_unchanged():
    before = SettledKeys()
    after = before.add([create_update(9)], round_number=1, max_staleness=5)
    keys = [(peer_id, base_round) for peer_id in range(40) for base_round in range(2)]
    assert [key for key in keys if not after.is_open(key)] == [(9, 0)]
    assert before.is_open((9, 0))


def test_key_cannot_be_settled_twice_in_one_round_or_in_two():
    first, second = create_update(1), create_update(1, variant=1)
    with pytest.raises(ValueError, match="already settled"):
        SettledKeys().add([first, second], 1, 5)
    with pytest.raises(ValueError, match="already settled"):
        SettledKeys().add([first], 1, 5).add([second], 2, 5)


def test_update_cannot_be_based_on_the_round_that_includes_it():
    with pytest.raises(ValueError, match="too new"):
        SettledKeys().add([create_update(1, base_round=3)], 3, 5)


def test_digest_depends_on_the_keys_and_not_on_their_order():
    updates = [create_update(1, base_round=0), create_update(2, base_round=1)]
    digests = [SettledKeys().add(items, 2, 5).digest for items in (updates, updates[::-1], updates[:1])]
    assert digests[0] == digests[1] != digests[2]


def test_valid_record_settles_its_included_and_rejected_keys(ledger):
    record = build_next_record(
        ledger, create_manifest(1, 2), rejections=[Rejection(create_update(3), "invalid")]
    )
    settled = ledger.advance(Commit(record, 0)).settled
    assert [peer_id for peer_id in range(5) if settled.is_open((peer_id, 0))] == [4]


@pytest.mark.parametrize(
    ("field", "value", "expected_message"),
    [
        ("round", 1, "does not follow"),
        ("round", 3, "does not follow"),
        ("parent_hash", b"another fork", "does not follow"),
        ("roster_digest", create_roster(6).digest, "changes the roster or the model size"),
        ("model", ModelManifest.from_model(bytes(72)), "changes the roster or the model size"),
        ("batches", (), "commits to other settled keys"),
        ("batches", (create_manifest(0, 1).batch,), "already settled"),
        ("batches", (create_manifest(1, 2).batch, create_manifest(2, 3).batch), "already settled"),
        ("batches", (create_manifest(1, base_round=2).batch,), "too new"),
        ("rejections", (Rejection(create_update(1), "invalid"),), "already settled"),
    ],
    ids=range(10),
)
def test_record_with_one_wrong_field_is_invalid(ledger, field, value, expected_message):
    body = build_next_record(ledger, create_manifest(1)).body
    with pytest.raises(ValueError, match=expected_message):
        ledger.advance(Commit(EncodedRecord.encode(msgspec.structs.replace(body, **{field: value})), 0))


def test_snapshot_must_match_its_record(ledger):
    snapshot = msgspec.msgpack.decode(msgspec.msgpack.encode(ledger.to_snapshot()), type=Snapshot)
    assert ledger.skip_to(snapshot) == ledger
    with pytest.raises(ValueError, match="does not match"):
        ledger.skip_to(msgspec.structs.replace(snapshot, settled=SettledKeys()))
    with pytest.raises(ValueError, match="does not match"):
        dataclasses.replace(ledger, roster=create_roster(6)).skip_to(snapshot)
