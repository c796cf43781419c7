"""The rosters of a run, derived from the operator's changes and not from the code under test."""

import dataclasses
import itertools
from dataclasses import dataclass, field
from functools import cached_property

from hubfleet.ledger.change import Change
from hubfleet.ledger.roster import ALL_SITES, Settings
from simulator.history import History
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
    pins: dict[str, int] = field(default_factory=dict)
    config: dict[str, dict] = field(default_factory=dict)
    is_paused: bool = False

    def inherit_controls(self, previous: "RosterVersion", change: Change) -> "RosterVersion":
        pins = {} if ALL_SITES in change.pins else previous.pins
        sites = {host.site for host in self.hosts if host.id not in {item.id for item in change.members}}
        sites |= {ALL_SITES, *(member.site for member in change.members)}
        config = {
            site: dict(values)
            for site, values in (previous.config if change.config is None else change.config).items()
        }
        for site, values in change.config_patch.items():
            merged = config.get(site, {}) | values
            config[site] = {key: value for key, value in merged.items() if value is not None}
        return dataclasses.replace(
            self,
            pins={
                site: number
                for site, number in (pins | change.pins).items()
                if number is not None and site in sites
            },
            config=config,
            is_paused=previous.is_paused if change.is_paused is None else change.is_paused,
        )

    def find_pin(self, site: str) -> int | None:
        return self.pins.get(site, self.pins.get(ALL_SITES))

    @cached_property
    def names(self) -> frozenset[str]:
        return frozenset(host.name for host in self.hosts)

    @property
    def quorum_size(self) -> int:
        return max(3, len(self.hosts) // 2 + 1)


class Membership:
    def __init__(self, first: RosterVersion, history: History) -> None:
        self._history = history
        self.versions = [first]
        """A version is listed from the instant at which the first peer adopts it."""
        self.pending: dict[bytes, RosterVersion] = {}
        """What each signed change of the latest version would result in, by the change's data."""

    def get_version(self, round_number: int) -> RosterVersion:
        """Return the version that decides round_number."""
        return next(item for item in reversed(self.versions) if item.first_round <= round_number)

    def is_pruned(self, round_number: int) -> bool:
        return round_number < self.versions[-1].pruned_round_count

    def is_expired(self, round_number: int, latest_round: int) -> bool:
        """Return whether keep_rounds has excluded round_number in any ledger up to latest_round."""
        stop_rounds = [version.first_round - 1 for version in self.versions[1:]] + [latest_round + 1]
        for version, stop_round in zip(self.versions, stop_rounds, strict=True):
            keep_rounds, keep_every = version.settings.keep_rounds, version.settings.keep_every
            if not keep_rounds or version.first_round - 1 > latest_round:
                continue
            stop_round = min(stop_round, latest_round + 1)
            if keep_every and round_number % keep_every == 0:
                if round_number < stop_round - keep_rounds:
                    return False
            elif (
                self._is_displaced(round_number, keep_rounds, stop_round)
                and round_number not in version.pins.values()
            ):
                return True
        return False

    def _is_displaced(self, round_number: int, keep_rounds: int, stop_round: int) -> bool:
        """Return whether keep_rounds later rounds precede stop_round. Only trained rounds displace a trained one."""
        later_rounds, unchanged = range(round_number + 1, stop_round), self._history.unchanged_rounds
        if round_number == 0 or round_number in unchanged:
            return len(later_rounds) >= keep_rounds
        trained_rounds = (number for number in later_rounds if number not in unchanged)
        return len(list(itertools.islice(trained_rounds, keep_rounds))) == keep_rounds

    def list_possible_versions(self) -> list[RosterVersion]:
        """Return the latest version, and those that may replace it."""
        return [self.versions[-1], *self.pending.values()]

    def get_max_staleness(self, round_number: int) -> int:
        return self.get_version(round_number).settings.max_staleness

    def get_last_round(self, base_round: int) -> int:
        """Return the round with which base_round leaves the staleness window."""
        change_rounds = {version.first_round - 1 for version in self.versions[1:]}
        round_number, counted = base_round, 0
        while round_number == base_round or round_number < self.versions[-1].first_round:
            round_number += 1
            counted += round_number not in change_rounds
            if counted > self.get_max_staleness(round_number + 1):
                return round_number
        return round_number + 1 + self.versions[-1].settings.max_staleness - counted
