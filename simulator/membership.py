"""The rosters of a run, derived from the operator's changes and not from the code under test."""

from dataclasses import dataclass
from functools import cached_property

from hubfleet.ledger.roster import Settings
from simulator.host import Host


@dataclass(frozen=True)
class RosterVersion:
    hosts: tuple[Host, ...]
    settings: Settings
    first_round: int = 0
    """The first round that this version decides."""
    pruned_round_count: int = 0
    abandoned_owners: frozenset[str] = frozenset()
    """The names of the peers whose unsettled updates the operator accepted to lose through this change."""
    lost_copies: frozenset[tuple[Host, str]] = frozenset()
    """The host and the path of each file that a fault had removed when the change was signed."""

    @cached_property
    def names(self) -> frozenset[str]:
        return frozenset(host.name for host in self.hosts)

    @property
    def quorum_size(self) -> int:
        return max(3, len(self.hosts) // 2 + 1)


class Membership:
    def __init__(self, first: RosterVersion) -> None:
        self.versions = [first]
        """A version is listed from the instant at which the first peer adopts it."""
        self.pending: dict[bytes, RosterVersion] = {}
        """What each signed change of the latest version would result in, by the change's data."""

    def get_version(self, round_number: int) -> RosterVersion:
        """Return the version that decides round_number."""
        return next(item for item in reversed(self.versions) if item.first_round <= round_number)

    def is_pruned(self, round_number: int) -> bool:
        return round_number < self.versions[-1].pruned_round_count

    def list_possible_versions(self) -> list[RosterVersion]:
        """Return the latest version, and those that may replace it."""
        return [self.versions[-1], *self.pending.values()]

    def get_max_staleness(self, round_number: int) -> int:
        return self.get_version(round_number).settings.max_staleness

    def get_last_round(self, base_round: int) -> int:
        """Return the round with which base_round leaves the staleness window."""
        round_number = base_round + 1
        while round_number < self.versions[-1].first_round:
            if round_number - base_round > self.get_max_staleness(round_number + 1):
                return round_number
            round_number += 1
        return max(round_number, base_round + 1 + self.versions[-1].settings.max_staleness)
