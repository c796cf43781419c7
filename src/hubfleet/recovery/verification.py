"""Has the survivors hash their old rounds, which a StoreReport lists only by the names of their files."""

import asyncio
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec

from hubfleet.components import PeerComponents
from hubfleet.dissemination.download import VerifyRound
from hubfleet.dissemination.ledger_transfer import GetRecordHash
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Digest, EncodedRecord
from hubfleet.recovery.participant import RestoreUnstoredRound
from hubfleet.recovery.plan import RecoveryPlan, StoreReport
from hubfleet.recovery.scatter_gather import MAX_CONCURRENT_REQUESTS
from hubfleet.runtime.tasks import get_time, run_concurrently

PAGE_SECONDS = 120.0
"""One survey starts no verification after this long, so that it ends within the command's request timeout."""


async def verify_rounds(
    components: PeerComponents, plan: RecoveryPlan, replicas: Mapping[int, Sequence[int]], first_round: int
) -> RecoveryPlan:
    """Return plan after a search for one intact copy of each of plan.unverified_rounds from first_round on."""
    history, hash_seconds = components.history, components.store.estimate_hash_seconds()
    pending = deque(number for number in plan.unverified_rounds if number >= first_round)
    deadline = get_time() + PAGE_SECONDS
    locks = {peer_id: asyncio.Lock() for peer_id in plan.survivors}
    request_counts = Counter[int]()
    damaged_rounds: list[int] = []
    errors: list[str] = []

    async def verify_copy(peer_id: int, round_number: int) -> bool:
        request_counts[peer_id] += 1
        try:
            async with locks[peer_id]:
                return (await history.call(peer_id, VerifyRound(round_number), bool, hash_seconds))[0]
        except OSError as error:
            name = components.context.roster.get_name(peer_id)
            errors.append(f"peer {name} has not verified round {round_number}: {error}")
            return False
        finally:
            request_counts[peer_id] -= 1

    async def verify_pending_rounds() -> None:
        while pending and not errors and get_time() < deadline:
            round_number = pending.popleft()
            for peer_id in sorted(replicas[round_number], key=request_counts.__getitem__):
                if await verify_copy(peer_id, round_number):
                    break
            else:
                damaged_rounds.append(round_number)

    await run_concurrently(verify_pending_rounds() for _ in plan.survivors[:MAX_CONCURRENT_REQUESTS])
    if errors:
        raise UnavailableError(f"{errors[0]}; run the command again, or add --skip-verification")
    return msgspec.structs.replace(plan.add_damaged_rounds(damaged_rounds), unverified_rounds=tuple(pending))


async def restore_unstored_rounds(
    components: PeerComponents, plan: RecoveryPlan, parent: Ledger
) -> RecoveryPlan:
    """Return plan after survivors have archived the missing rounds that they have outside their stores."""
    roster, hash_seconds = parent.roster, components.store.estimate_hash_seconds()
    initial_hash = EncodedRecord.decode(components.context.genesis.record).hash

    async def restore_round(round_number: int) -> bool:
        if (record_hash := parent.find_record_hash(round_number) if round_number else initial_hash) is None:
            return False
        request = RestoreUnstoredRound(record_hash)
        for member in (roster.by_id[item] for item in plan.survivors if item in roster.by_id):
            if round_number in (0, roster.find_pinned_round(member.site)):
                with suppress(OSError):
                    if (await components.history.call(member.id, request, bool, hash_seconds))[0]:
                        return True
        return False

    candidates = sorted({0, *roster.pins.values()}.intersection(plan.missing_rounds))
    restored = {number for number in candidates if await restore_round(number)}
    return msgspec.structs.replace(
        plan,
        missing_rounds=[number for number in plan.missing_rounds if number not in restored],
        damaged_rounds=tuple(number for number in plan.damaged_rounds if number not in restored),
    )


async def check_migrated_survivors(
    components: PeerComponents, reports: Sequence[StoreReport], parent: Ledger
) -> None:
    """Raise ConflictError if a survivor from before parent's Ancestry may be on another branch.

    The latest round whose hash both it and a current survivor store also covers all earlier rounds.
    """
    newest = max(reports, key=lambda report: report.round)
    first_round = min(parent.ancestry.first_round, newest.round)
    oldest_round = parent.roster.oldest_record_round

    def list_known_rounds(report: StoreReport) -> set[int]:
        return {
            number - offset for number in report.stored_rounds if number <= first_round for offset in (0, 1)
        }

    async def fetch_hash(peer_id: int, round_number: int) -> bytes | None:
        try:
            (record_hash,), _ = await components.history.call(
                peer_id, GetRecordHash(round_number), tuple[Digest | None]
            )
        except OSError as error:
            raise UnavailableError(f"peer {parent.roster.get_name(peer_id)}: {error}") from None
        return record_hash

    replicas = {
        number: report.peer_id
        for report in reports
        if report.round >= first_round
        for number in list_known_rounds(report)
        if number > 0
    }
    # A survivor whose rounds are all pruned sets them aside when it adopts the recovery.
    for report in (item for item in reports if oldest_round <= item.latest_round < first_round):
        for number in sorted(list_known_rounds(report) & replicas.keys(), reverse=True):
            own_hash, other_hash = [
                await fetch_hash(item, number) for item in (report.peer_id, replicas[number])
            ]
            if not (own_hash and other_hash):
                continue
            if own_hash == other_hash:
                break
            name, replica = map(parent.roster.get_name, (report.peer_id, replicas[number]))
            raise ConflictError(
                f"peer {name} has another record of round {number} than {replica}, so the history has forked; to "
                f"abandon the branch of {name}, stop it, move state, rounds/, archive/ and updates/ into "
                "data/abandoned/, and start it"
            )
        # A survivor without stored rounds cannot serve one in place of a lost round.
        number = report.latest_round
        if (
            any(report.stored_rounds)
            and await fetch_hash(newest.peer_id, number) != report.latest_record_hash
        ):
            name = parent.roster.get_name(report.peer_id)
            raise ConflictError(
                f"peer {name} may be on another branch, since no other survivor has its record of round {number}; "
                "stop it, move state, rounds/, archive/ and updates/ into data/abandoned/, and start it. If the "
                "history has never forked, keep updates/, and restore the missing rounds after the recovery"
            )
