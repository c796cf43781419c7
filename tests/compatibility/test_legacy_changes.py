"""Every way to reach a ledger applies a change as the release that committed it did."""

import json

import msgspec
import pytest

from hubfleet.consensus.state import State
from hubfleet.ledger.change import CommittedChange, sign_change
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.storage.durable import decode_with_checksum
from tests.cluster.workload import wait_until
from tests.compatibility.stored_fleet import FIXTURE_DIRECTORY, SITE_BY_PEER, copy_fixture, open_fleet

FIXTURE_NAMES = ["store-v2-window-pruned", "store-v2-without-limits"]


def read_genesis(fixture_name):
    return PeerDirectory(FIXTURE_DIRECTORY / fixture_name / "peers" / "a").read_genesis()


def read_ledger(fixture_name):
    directory = FIXTURE_DIRECTORY / fixture_name / "peers" / "a" / "data"
    state = decode_with_checksum((directory / "state").read_bytes(), State)
    changes = decode_with_checksum((directory / "changes").read_bytes(), tuple[CommittedChange, ...])
    return Ledger.from_genesis(read_genesis(fixture_name)).skip_to(state.snapshot, changes)


def build_next_record(ledger, **fields):
    change = sign_change(ledger.roster, ledger.round, lambda *_: b"", **fields) if fields else None
    return ledger.build_record(ledger.record.body.model, change=change)


def commit_round(ledger, **fields):
    return ledger.advance(Commit(build_next_record(ledger, **fields), 0))


def commit_legacy_record(ledger, record, roster):
    """Return the ledger after record as store version 2 would have written it, with the digest of roster."""
    body = msgspec.structs.replace(record.body, ancestry_digest=b"", roster_digest=roster.digest)
    return ledger.advance(Commit(EncodedRecord.encode(body), 0))


def disable_limits(roster):
    return msgspec.structs.replace(roster.settings, update_limits=False)


@pytest.mark.parametrize("fixture_name", FIXTURE_NAMES)
def test_ledgers_of_both_releases_skip_to_the_same_rosters(fixture_name):
    genesis = read_genesis(fixture_name)
    ledgers = [Ledger.from_genesis(genesis), read_ledger(fixture_name)]
    assert ledgers[-1].roster.settings.has_update_limits
    assert ledgers[-1].roster.kept_record_count == 0
    for fields in ({}, {"pruned_round_count": 9}, {"settings": disable_limits(ledgers[-1].roster)}, {}):
        ledgers.append(commit_round(ledgers[-1], **fields))
    assert not ledgers[-1].roster.settings.has_update_limits
    assert ledgers[-1].roster.kept_record_count == 3

    for index, later in enumerate(ledgers):
        enrolled = Ledger.from_genesis(msgspec.structs.replace(genesis, checkpoint=later.to_checkpoint()))
        assert enrolled.roster == later.roster
        for earlier in ledgers[:index]:
            skipped = earlier.skip_to(
                later.to_snapshot(earlier.round), later.changes[earlier.roster.version :]
            )
            assert skipped.roster == later.roster


def test_later_prune_does_not_claim_records_that_a_legacy_prune_deleted():
    ledger = read_ledger("store-v2-window-pruned")
    assert ledger.settled.oldest_base_round == 5 < ledger.roster.oldest_record_round == 6

    assert commit_round(ledger, pruned_round_count=8).roster.oldest_record_round == 6


def test_only_a_legacy_record_may_prune_records_inside_the_staleness_window():
    ledger = read_ledger("store-v2-pruned")
    record = build_next_record(ledger, pruned_round_count=9)
    roster = msgspec.structs.replace(ledger.build_roster(record.body.change), kept_record_count=0)

    assert commit_legacy_record(ledger, record, roster).roster.oldest_record_round == 9
    body = msgspec.structs.replace(record.body, roster_digest=roster.digest)
    with pytest.raises(ValueError, match="changes the roster"):
        ledger.advance(Commit(EncodedRecord.encode(body), 0))


@pytest.mark.parametrize("fields", [{}, {"key_generations": {0: 1}}])
def test_legacy_release_ignored_update_limits_of_the_first_roster(fields):
    genesis = read_genesis("store-v2")
    legacy = Ledger.from_genesis(genesis)
    first = Ledger.from_genesis(
        msgspec.structs.replace(
            genesis, roster=msgspec.structs.replace(genesis.roster, settings=disable_limits(genesis.roster))
        )
    )
    record = build_next_record(legacy, **fields)
    expected_roster = legacy.build_roster(record.body.change)

    later = commit_round(commit_legacy_record(first, record, expected_roster))

    assert later.roster == first.skip_to(later.to_snapshot(), later.changes).roster == expected_roster
    assert not commit_round(first).roster.settings.has_update_limits


def test_store_without_changes_opens_if_its_release_ignored_update_limits(tmp_path):
    directory = tmp_path / "fleet"
    copy_fixture(FIXTURE_DIRECTORY / "store-v1", directory)
    genesis = read_genesis("store-v1")
    roster = msgspec.structs.replace(genesis.roster, settings=disable_limits(genesis.roster))
    for path in directory.glob("peers/*/genesis.msgpack"):
        path.write_bytes(msgspec.msgpack.encode(msgspec.structs.replace(genesis, roster=roster)))
    expected_round = json.loads((directory / "expected.json").read_text())["rounds"][-1]["round"]

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)
        clients = fleet.clients.values()
        wait_until(lambda: all(client.get_status().is_voter for client in clients), "every peer votes")
        fleet.wait_for_round(expected_round)
