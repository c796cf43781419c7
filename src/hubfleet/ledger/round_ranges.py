"""Sets of rounds as ranges, which an operator reads and writes as "1-3,7". No I/O."""

import re
from collections.abc import Iterable, Sequence

from hubfleet.ledger.change import CommittedChange, RoundRange

_RANGE_PATTERN = re.compile(r"([0-9]{1,14})(?:-([0-9]{1,14}))?")


def build_ranges(rounds: Iterable[int]) -> list[RoundRange]:
    ranges: list[RoundRange] = []
    for number in sorted(set(rounds)):
        first_round = ranges.pop()[0] if ranges and ranges[-1][1] == number - 1 else number
        ranges.append((first_round, number))
    return ranges


def contains_round(ranges: Iterable[RoundRange], round_number: int) -> bool:
    return any(first <= round_number <= last for first, last in ranges)


def format_ranges(ranges: Iterable[RoundRange]) -> str:
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)


def parse_ranges(text: str) -> list[RoundRange]:
    """Raises ValueError."""
    ranges = []
    for item in text.split(","):
        match = _RANGE_PATTERN.fullmatch(item.strip())
        if match is None or int(match[1]) > int(match[2] or match[1]):
            raise ValueError(f"{item!r} is not a round or an ascending range such as 1-3")
        ranges.append((int(match[1]), int(match[2] or match[1])))
    return ranges


def list_abandoned_ranges(changes: Sequence[CommittedChange]) -> list[RoundRange]:
    """Return the rounds whose loss an operator has accepted in any of changes."""
    return [item for entry in changes for item in entry.signed.decode().abandoned_rounds]
