"""The list of record hashes, and the proof of ancestry that a ledger checks when it skips rounds."""

import itertools
import random

import msgspec
import pytest

from hubfleet.ledger.ancestry import BLOCK_ROUND_COUNT, Ancestry
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.runtime.buffers import DIGEST_SIZE
from tests.unit.core.builders import build_next_record, create_ledger, create_roster


def extend_history(ledgers, round_count, loss=0.0, is_migrated=True):
    """Return ledgers and round_count more. Histories with different values of loss have different records."""
    ledgers = list(ledgers)
    for _ in range(round_count):
        body = build_next_record(ledgers[-1], metrics={"loss": loss}).body
        body = body if is_migrated else msgspec.structs.replace(body, ancestry_digest=b"")
        ledgers.append(ledgers[-1].advance(Commit(EncodedRecord.encode(body), 0)))
    return ledgers


@pytest.fixture(scope="module")
def history():
    return extend_history([create_ledger(create_roster(3))], 2 * BLOCK_ROUND_COUNT + 3)


def test_any_range_is_returned_however_the_list_was_built():
    hashes = random.Random(0).randbytes((2 * BLOCK_ROUND_COUNT + 5) * DIGEST_SIZE)
    ancestry = Ancestry(7).extend(hashes)
    indexes = [
        0,
        1,
        BLOCK_ROUND_COUNT - 1,
        BLOCK_ROUND_COUNT,
        2 * BLOCK_ROUND_COUNT,
        2 * BLOCK_ROUND_COUNT + 5,
        9999,
    ]
    for start, stop in itertools.product(indexes, repeat=2):
        assert ancestry.get_hashes(7 + start, 7 + stop) == hashes[start * DIGEST_SIZE : stop * DIGEST_SIZE]
        assert (
            Ancestry(7).extend(hashes[: start * DIGEST_SIZE]).extend(hashes[start * DIGEST_SIZE :])
            == ancestry
        )
    assert ancestry.get_hashes(0, 7) == b""
    assert Ancestry(8).extend(hashes).digest != ancestry.digest


@pytest.mark.parametrize("start_round", [0, 1, BLOCK_ROUND_COUNT, 2 * BLOCK_ROUND_COUNT + 2])
def test_proof_has_one_hash_for_each_skipped_round(history, start_round):
    snapshot = history[-1].to_snapshot(start_round)

    assert len(snapshot.ancestor_hashes) == (history[-1].round - start_round) * DIGEST_SIZE
    assert history[start_round].skip_to(snapshot) == history[-1]


@pytest.mark.parametrize("own_round_count", [1, 5, BLOCK_ROUND_COUNT])
@pytest.mark.parametrize("is_list_whole", [False, True])
def test_ledger_does_not_skip_to_another_branch(history, own_round_count, is_list_whole):
    ledger = extend_history(history[:4], own_round_count, loss=1.0)[-1]

    assert history[-1].is_conflicting(ledger.round, ledger.record.hash)
    with pytest.raises(ValueError, match="does not descend"):
        ledger.skip_to(history[-1].to_snapshot(0 if is_list_whole else ledger.round))


def test_hashes_must_match_the_record(history):
    snapshot = history[-1].to_snapshot(3)
    flipped = snapshot.ancestor_hashes[:-1] + bytes([snapshot.ancestor_hashes[-1] ^ 1])
    for hashes in (flipped, snapshot.ancestor_hashes[DIGEST_SIZE:], b""):
        with pytest.raises(ValueError, match="does not descend"):
            history[3].skip_to(msgspec.structs.replace(snapshot, ancestor_hashes=hashes))


@pytest.mark.parametrize("digest", [b"", bytes(DIGEST_SIZE)])
def test_next_record_must_commit_to_its_ancestors(history, digest):
    body = msgspec.structs.replace(build_next_record(history[3]).body, ancestry_digest=digest)
    with pytest.raises(ValueError, match="other ancestors"):
        history[3].advance(Commit(EncodedRecord.encode(body), 0))


def test_list_starts_at_the_last_record_of_an_older_store_version(history):
    ledgers = extend_history(extend_history(history[:1], 5, is_migrated=False), 3)

    assert all(ledger.skip_to(ledgers[-1].to_snapshot(ledger.round)) == ledgers[-1] for ledger in ledgers)
    assert [ledgers[-1].find_record_hash(number) for number in (4, 5)] == [None, ledgers[5].record.hash]
    assert ledgers[-1].find_branch_id(2) == ledgers[5].find_branch_id(2) == ledgers[5].record.hash
