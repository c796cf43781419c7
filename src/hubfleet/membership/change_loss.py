"""What a roster change would lose, and the refusal that names it. No I/O."""

from collections.abc import Collection
from dataclasses import dataclass

from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.ledger.change import Change
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.round_ranges import build_ranges, contains_round, format_ranges, list_abandoned_ranges
from hubfleet.runtime.text import format_list

MAX_LISTED_COUNT = 10


@dataclass(frozen=True)
class Loss:
    unavailable_rounds: Collection[int] = ()
    """No reachable peer has an intact copy of these rounds."""
    unplaced_rounds: Collection[int] = ()
    """Fewer than MIN_COPY_COUNT remaining members can store these rounds."""
    absent_rounds: Collection[int] = ()
    """The unavailable_rounds of which every member has stated that it has no copy."""
    unverified_owners: Collection[int] = ()
    """Leaving peers that do not answer, and may have the last copy of an acknowledged update."""
    unreadable_keys: Collection[UpdateKey] = ()
    """Held updates that a leaving peer cannot read."""


def explain_refusal(ledger: Ledger, change: Change, loss: Loss) -> str | None:
    """Return None if change accepts loss, and else what would be lost and the options that accept it.

    A round that an earlier change has accepted may have regained its copies, so it is exempt only as one of
    loss.absent_rounds. Because of that exemption, change may name only rounds of loss.
    """
    earlier_ranges = list_abandoned_ranges(ledger.admin_changes)
    exempt_rounds = {number for number in loss.absent_rounds if contains_round(earlier_ranges, number)}
    unavailable = [number for number in loss.unavailable_rounds if number not in exempt_rounds]
    rounds = [*unavailable, *loss.unplaced_rounds]
    owners = {*loss.unverified_owners, *(peer_id for peer_id, _ in loss.unreadable_keys)}
    options = [f"--accept-round-loss {format_ranges(build_ranges(rounds))}"] if rounds else []
    if owners:
        options.append(f"--accept-update-loss {','.join(_list_names(ledger, owners))}")
    is_accepted = all(contains_round(change.abandoned_rounds, number) for number in rounds)
    if not (is_accepted and owners <= set(change.abandoned_update_owners)):
        return (
            f"the change would lose data: {'; '.join(_describe_loss(ledger, loss, unavailable))}. "
            f"Nothing has changed. To accept this loss, repeat the command with {' '.join(options)}"
        )
    lost_ranges = build_ranges([*loss.unavailable_rounds, *loss.unplaced_rounds])
    for first, last in change.abandoned_rounds:
        if not any(start <= first and last <= stop for start, stop in lost_ranges):
            advice = f"with {options[0]}" if rounds else "without that option"
            return (
                f"--accept-round-loss {format_ranges([(first, last)])} names a round that the change "
                f"does not lose; repeat the command {advice}"
            )
    return None


def _describe_loss(ledger: Ledger, loss: Loss, unavailable_rounds: Collection[int]) -> list[str]:
    clauses = []
    if unavailable_rounds:
        clauses.append(
            f"no peer that can be reached has an intact copy of {_format_rounds(unavailable_rounds)}, "
            "so start the peers that are off, or run `hubfleet restore-round`"
        )
    if loss.unplaced_rounds:
        clauses.append(
            f"fewer than {MIN_COPY_COUNT} staying peers have the disk space for "
            f"{_format_rounds(loss.unplaced_rounds)}, or can make an intact copy"
        )
    if loss.unreadable_keys:
        keys = _format_keys(ledger, loss.unreadable_keys)
        clauses.append(f"a leaving peer cannot read the deferred updates of {keys}")
    if loss.unverified_owners:
        clauses.append(
            f"{format_list(_list_names(ledger, loss.unverified_owners), MAX_LISTED_COUNT)} did not answer, and "
            "may have acknowledged updates of which no answering peer has a copy"
        )
    return clauses


def _list_names(ledger: Ledger, peer_ids: Collection[int]) -> list[str]:
    return sorted(set(map(ledger.roster.get_name, peer_ids)))


def _format_keys(ledger: Ledger, keys: Collection[UpdateKey]) -> str:
    items = [f"{ledger.roster.get_name(peer)} (base round {base})" for peer, base in sorted(keys)]
    return format_list(items, MAX_LISTED_COUNT)


def _format_rounds(rounds: Collection[int]) -> str:
    return f"round{'s' * (len(rounds) > 1)} {format_ranges(build_ranges(rounds))}"
