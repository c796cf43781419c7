"""Small rosters, ledgers and manifests for the tests of the core."""

from hubfleet.aggregation.manifest import Manifest
from hubfleet.codec.checksum import Checksum
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Update
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.runtime.buffers import DIGEST_SIZE


def create_roster(*site_sizes, site_mbit=None, **settings):
    """Peer ids are assigned site by site. site_mbit maps a site index to its rate in both directions."""
    site_indexes = [index for index, size in enumerate(site_sizes) for _ in range(size)]
    members = []
    for peer_id, index in enumerate(site_indexes):
        rate = (site_mbit or {}).get(index)
        members.append(Member(peer_id, f"p{peer_id}", f"s{index}", f"p{peer_id}.invalid:1", rate, rate))
    return Roster(tuple(members), Settings(**settings))


def create_ledger(roster):
    return Ledger.from_genesis(Genesis.create(b"fleet id", roster, bytes(64)))


def build_next_record(ledger, *manifests, **fields):
    return ledger.build_record(ledger.record.body.model, batches=[item.batch for item in manifests], **fields)


def commit_round(ledger, *manifests):
    record = build_next_record(ledger, *manifests)
    return ledger.advance(Commit(record, ledger.roster.bitmap))


def create_update(peer_id, base_round=0, variant=0):
    """Updates that differ only in variant have one key and different digests."""
    return Update(peer_id, base_round, 10, bytes([variant]) * DIGEST_SIZE)


def create_manifest(*peer_ids, base_round=0, variant=0):
    updates = [create_update(peer_id, base_round, variant) for peer_id in peer_ids]
    return Manifest.combine(
        [Manifest.from_update(update, {}, (1.0, 0.0), Checksum(bytes(16))) for update in updates]
    )
