"""Which rounds a record counts as archived (rule S9). No I/O.

The count of archived rounds passes over a round that stays unconfirmed, as a lost one does for ever, and
the record lists that round instead. So the other rounds are still deleted, and a surviving copy is not.
"""

from collections.abc import Collection

from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Record

MAX_CONFIRMATION_LAG = 16
"""In rounds."""
MAX_UNARCHIVED_COUNT = 4096


def is_archived(record: Record, round_number: int) -> bool:
    return round_number < record.archived_round_count and round_number not in record.unarchived_rounds


def compute_progress(ledger: Ledger, confirmed_rounds: Collection[int]) -> tuple[int, list[int]]:
    """Return archived_round_count and unarchived_rounds for the record after ledger."""
    body, oldest_round = ledger.record.body, ledger.roster.oldest_record_round
    unarchived_rounds = [
        number
        for number in body.unarchived_rounds
        if number >= oldest_round and number not in confirmed_rounds
    ]
    round_count = max(body.archived_round_count, oldest_round)
    while round_count in confirmed_rounds or (
        round_count <= ledger.round - MAX_CONFIRMATION_LAG and len(unarchived_rounds) < MAX_UNARCHIVED_COUNT
    ):
        if round_count not in confirmed_rounds:
            unarchived_rounds.append(round_count)
        round_count += 1
    return round_count, unarchived_rounds
