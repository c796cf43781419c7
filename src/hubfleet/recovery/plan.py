"""What the survivors of a lost majority or a fork report, and where a recovery continues the history. No I/O."""

from collections.abc import Collection, Sequence
from typing import Self

import msgspec

from hubfleet.consensus.paxos import Vote
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Digest, ModelManifest, RoundNumber
from hubfleet.ledger.roster import PeerId, Timeline
from hubfleet.transport.keyring import Keyring

FREEZE_PURPOSE = "recovery-freeze"
TIMELINE_ID_BYTES = 16


class FreezeOrder(msgspec.Struct, frozen=True, array_like=True):
    """The admin's order to stop voting, and to adopt no round below epoch. Peers never pass it on."""

    epoch: Epoch
    """A peer that knows this epoch or a later one ignores the order."""
    last_round: RoundNumber
    """So does a peer that knows a later round, so that the order cannot be replayed."""
    signature: bytes = b""

    def encode_signed_fields(self) -> bytes:
        return msgspec.msgpack.encode(msgspec.structs.replace(self, signature=b""))

    def is_signed(self, keyring: Keyring) -> bool:
        return keyring.verify_admin(FREEZE_PURPOSE, self.encode_signed_fields(), self.signature)


class StoreReport(msgspec.Struct, frozen=True):
    """What one survivor knows and holds. Each model that it names was verified for this report."""

    peer_id: PeerId
    round: RoundNumber
    record_hash: Digest
    roster_version: int
    timeline: Timeline | None
    is_intact: bool
    """The store is neither fenced nor failing, and the models of its held round and its vote are readable."""
    epoch: Epoch
    installed_epoch: Epoch
    required_epoch: Epoch
    vote: Vote | None
    """Its vote in the round after round."""
    has_voted_model: bool
    latest_round: RoundNumber
    """The highest of round and the stored records, which are ahead of it after damage to the state file."""
    latest_record_hash: Digest
    held_round: RoundNumber | None
    """The newest committed round whose model is intact."""
    held_model: ModelManifest | None
    neighbours: tuple[PeerId, ...]
    """The peers to which it has an overlay link."""
    stored_rounds: tuple[RoundNumber, ...] = ()
    """The rounds with a record and, unless they are pruned, a model."""
    recent_rounds: tuple[RoundNumber, ...] = ()
    """Those of stored_rounds that are not archive copies."""
    is_on_other_branch: bool = False
    latest_base_round: RoundNumber = 0
    """The highest base round of its update files."""
    has_storage_error: bool = False
    denial_epochs: dict[PeerId, Epoch] = {}
    """The required epoch of each peer that has locked it out, if that is above installed_epoch."""

    @property
    def is_suspended(self) -> bool:
        return self.epoch < self.required_epoch


class ForkPlan(msgspec.Struct, frozen=True):
    """What a recovery abandons of other branches."""

    first_round: RoundNumber | None
    """None if no fork is known, and only suspended peers are on other branches."""
    rejoining: list[PeerId]
    """The survivors on other branches. They stay members."""
    last_abandoned_round: RoundNumber | None
    """The highest latest_round of the peers in rejoining."""
    unreachable: list[PeerId]
    """The peers that are known to be on other branches, and sent no report."""


class RecoveryPlan(msgspec.Struct, frozen=True):
    survivors: list[PeerId]
    intact: list[PeerId]
    """The survivors that are on the continuing branch, and neither fenced nor failing."""
    quorum_size: int
    unfrozen: list[PeerId]
    """Survivors that have not obeyed the freeze order, or all of them if there was none."""
    committed_round: RoundNumber
    """The latest round that a survivor knows to be committed."""
    source: PeerId
    """The survivor that holds the parent of the recovery's record."""
    voted_record_hash: Digest | None
    """The parent, if it is a proposal for the round after committed_round."""
    model_round: RoundNumber | None
    """The newest round whose model a survivor holds."""
    missing_rounds: list[RoundNumber]
    """The saved rounds that no survivor holds, and the pruned ones whose record is still needed and lost."""
    unarchived_rounds: list[RoundNumber]
    """The saved rounds with a copy outside the archive. It must stay, since no archive copy was verified."""
    fork: ForkPlan | None = None
    suspended: tuple[PeerId, ...] = ()
    damaged_rounds: tuple[RoundNumber, ...] = ()
    """Those of missing_rounds of which survivors have files, and no copy has passed its verification."""
    unverified_rounds: tuple[RoundNumber, ...] = ()
    """The saved rounds of which survivors have files that are still to be verified."""
    leaving: tuple[PeerId, ...] = ()
    """The survivors that the kept proposal removes. They are locked out, so their copies do not count."""
    installed_epoch: Epoch = FIRST_EPOCH
    """The highest recovery that a survivor has verified."""
    highest_epoch: Epoch = FIRST_EPOCH
    """The highest of installed_epoch and the freeze orders that survivors have obeyed."""

    @property
    def is_needed(self) -> bool:
        return self.fork is not None or bool(self.suspended) or len(self.intact) < self.quorum_size

    def add_damaged_rounds(self, rounds: Collection[int]) -> Self:
        return msgspec.structs.replace(
            self,
            missing_rounds=sorted({*self.missing_rounds, *rounds}),
            damaged_rounds=tuple(sorted({*self.damaged_rounds, *rounds})),
        )


def is_recovered(commit: Commit, ledger: Ledger) -> bool:
    """Return whether a recovery in ledger adopted commit: as its own record, or as that record's parent."""
    return not commit.voters and any(
        entry.round - commit.round in (0, 1) for entry in ledger.recoveries.values()
    )


def is_compatible(report: StoreReport, timeline: Timeline | None) -> bool:
    """Return whether all rounds in report belong to the history that continues with timeline."""
    if report.timeline == timeline:
        return True
    return timeline is not None and report.round < timeline.first_round


def list_replicas(reports: Sequence[StoreReport], fork: ForkPlan | None) -> dict[int, list[int]]:
    """Return the survivors with files of each round of the continuing branch."""
    replicas: dict[int, list[int]] = {}
    for report in reports:
        for number in _select_continuing_rounds(report.stored_rounds, report.peer_id, fork):
            replicas.setdefault(number, []).append(report.peer_id)
    return replicas


def _select_continuing_rounds(rounds: Sequence[int], peer_id: int, fork: ForkPlan | None) -> Sequence[int]:
    if fork and peer_id in fork.rejoining:
        return [number for number in rounds if number < (fork.first_round or 0)]
    return rounds


def list_kept_records(ledger: Ledger) -> list[int]:
    """Return the pruned rounds whose records stay."""
    return list(filter(ledger.is_pruned, range(ledger.roster.oldest_record_round, ledger.round)))


def create_plan(
    all_reports: Sequence[StoreReport],
    ledger: Ledger,
    frozen_epoch: Epoch | None,
    fork: ForkPlan | None,
    leaving: Collection[int] = (),
) -> RecoveryPlan:
    """Choose as phase 1 of Paxos does: the vote with the highest ballot may have been committed.

    A peer on another branch of fork contributes only its copies of the rounds before the fork.
    """
    rejoining = set(fork.rejoining if fork else ())
    reports = [report for report in all_reports if report.peer_id not in rejoining]
    committed_round = max(report.round for report in reports)
    latest = [report for report in reports if report.round == committed_round]
    source = max(
        latest, key=lambda report: (report.vote.ballot if report.vote else (), report.held_round or 0)
    )
    voted_record_hash = source.vote.record_hash if source.vote else None
    parent_round = committed_round + 1 if source.vote else committed_round
    held_rounds = [
        report.held_round
        for report in reports
        if report.held_round is not None and report.peer_id not in leaving
    ]
    if any(
        item.has_voted_model and item.vote and item.vote.record_hash == voted_record_hash
        for item in latest
        if item.peer_id not in leaving
    ):
        held_rounds.append(parent_round)
    staying = [report for report in all_reports if report.peer_id not in leaving]
    stored_rounds = {*held_rounds, *list_replicas(staying, fork)}
    recent_rounds = {
        number
        for report in staying
        for number in _select_continuing_rounds(report.recent_rounds, report.peer_id, fork)
    }
    roster = ledger.roster
    tracked_rounds = range(roster.oldest_record_round, parent_round + 1)
    return RecoveryPlan(
        survivors=sorted(report.peer_id for report in all_reports),
        intact=[report.peer_id for report in reports if report.is_intact],
        quorum_size=roster.quorum_size,
        unfrozen=[
            item.peer_id
            for item in all_reports
            if not (item.is_suspended and item.required_epoch == frozen_epoch)
        ],
        committed_round=committed_round,
        source=source.peer_id,
        voted_record_hash=voted_record_hash,
        model_round=max(held_rounds, default=None),
        missing_rounds=sorted(set(tracked_rounds) - stored_rounds),
        unarchived_rounds=sorted(number for number in recent_rounds if number in tracked_rounds),
        fork=fork,
        leaving=tuple(leaving),
        suspended=tuple(report.peer_id for report in all_reports if report.is_suspended),
        installed_epoch=max(report.installed_epoch for report in all_reports),
        highest_epoch=max(report.required_epoch for report in all_reports),
        unverified_rounds=tuple(
            sorted(number for number in stored_rounds.difference(held_rounds) if number in tracked_rounds)
        ),
    )


def build_recovered_ledger(
    parent: Ledger, change: SignedChange, model: ModelManifest, unarchived_rounds: Collection[int]
) -> Ledger:
    """Return the ledger after the recovery's record, which has no voters. Raises ValueError."""
    body = parent.record.body
    unarchived = {number for number in unarchived_rounds if number < body.archived_round_count}
    record = parent.build_record(
        model,
        live_peers=make_bitmap(parent.roster.by_id),
        change=change,
        unarchived_rounds=sorted(unarchived.union(body.unarchived_rounds)),
    )
    return parent.advance(Commit(record, 0))
