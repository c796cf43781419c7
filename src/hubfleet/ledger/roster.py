"""The enrolled peers and the settings that they share."""

import bisect
import enum
import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Annotated, Literal, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.runtime.buffers import compute_digest

MIN_QUORUM_SIZE = 3
MAX_PEER_ID = 2**16 - 1
DEFAULT_LINK_MBIT = 1000.0
HUB_RATE_MARGIN = 2.0
MAX_DERIVED_HUB_COUNT = 64  # Every heartbeat lists the hubs, and every site connects to each.
SITES_PER_HUB = 8  # A hub then decodes as many models per round as a relay with all its children.
MIN_CPU_BOUND_SITE_COUNT = (
    128  # With fewer sites, a hub's intake is too short to pay for further connections.
)
DEFAULT_HEARTBEAT_SECONDS = 2.0
MIN_HEARTBEAT_SECONDS = 0.1
MAX_HEARTBEAT_SECONDS = 12.5
"""At this interval, Settings.catch_up_delay reaches CATCH_UP_SECONDS."""
MAX_CATCH_UP_HEARTBEAT_SECONDS = 2.0
CATCH_UP_SECONDS = 60.0  # Promise P4.
COMMIT_INTERVAL_SECONDS = 600.0  # Promise P5.
MAX_SETTLED_BYTES = 4 * 2**20
"""A catch-up sends the settled keys of the staleness window in one frame, with a record. Part of the store format."""
_SETTLED_ENTRY_BYTES = 8  # The base round and the length of its bitmap.
ALL_SITES = ""
"""The key of the pin or the config that applies to a site without its own."""

PeerId: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=MAX_PEER_ID)]
Config: TypeAlias = dict[str, bool | int | float | str]


class Acknowledgement(enum.StrEnum):
    """Where the second copy of an update is: in the site of its owner, or in another."""

    SITE = "site"
    REMOTE = "remote"


class Precision(enum.StrEnum):
    """Whether updates, batches and the round's change are rounded on their way. See codec/quantization.py."""

    EXACT = "exact"
    COMPACT = "compact"


def compute_quorum_size(member_count: int) -> int:
    return max(MIN_QUORUM_SIZE, member_count // 2 + 1)


def compute_staleness_limit(id_count: int) -> int:
    """Return the longest staleness window for which the settled keys of id_count peer ids fit MAX_SETTLED_BYTES."""
    return MAX_SETTLED_BYTES // (math.ceil(id_count / 8) + _SETTLED_ENTRY_BYTES)


class Member(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One enrolled peer. An id is never reused. The link rates are those of the peer's site."""

    id: PeerId
    name: str
    site: str
    address: str
    uplink_mbit: float | None = None
    downlink_mbit: float | None = None
    batch_bits: Literal[8, 32] = 32
    """8 cuts the site's upload to about a quarter. It is off by default because it loses precision; turn it
    on for a site whose uplink cannot carry a model in a round. See journal/eight-bit-batches.md."""

    @property
    def uplink_bytes_per_second(self) -> float:
        return (self.uplink_mbit or DEFAULT_LINK_MBIT) * 125_000

    @property
    def downlink_bytes_per_second(self) -> float:
        return (self.downlink_mbit or DEFAULT_LINK_MBIT) * 125_000

    @property
    def hub_bytes_per_second(self) -> float:
        """A hub receives its shard from every site and returns it, so the slower direction limits it."""
        return min(self.uplink_bytes_per_second, self.downlink_bytes_per_second)


class Expiry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rounds below stop_round lose their models, except for the pinned ones and the multiples of keep_every.

    Ledger.is_pruned also spares the last trained rounds.
    """

    stop_round: int
    keep_every: int
    pinned_rounds: tuple[int, ...] = ()
    """Those that were pinned when other settings replaced this expiry's."""

    def includes(self, round_number: int) -> bool:
        is_multiple = self.keep_every and round_number % self.keep_every == 0
        return round_number < self.stop_round and not is_multiple and round_number not in self.pinned_rounds


class Settings(msgspec.Struct, frozen=True):
    """Fleet-wide settings. Times are in seconds, and every protocol timeout follows heartbeat_interval."""

    round_period: float = 300.0
    collect_timeout: float = 180.0
    hub_count: int | None = None
    max_staleness: int = 288
    heartbeat_interval: float = DEFAULT_HEARTBEAT_SECONDS
    update_limits: bool | msgspec.UnsetType = msgspec.UNSET
    """False turns off the capping, clipping and rejection of updates. Unset means True, and is not encoded, which
    preserves the digests of rosters that have no such field."""
    acknowledgement: Acknowledgement | msgspec.UnsetType = msgspec.UNSET
    """Unset means SITE."""
    max_update_norm: float | msgspec.UnsetType = msgspec.UNSET
    """An update is scaled down until its parameters have this L2 norm. Unset means no limit."""
    precision: Precision | msgspec.UnsetType = msgspec.UNSET
    """Unset means EXACT. COMPACT moves about a tenth of the bytes. It is off by default because it changes the
    result; turn it on where `init` recommends it for the links. See journal/chunk-format.md."""
    keep_rounds: int | msgspec.UnsetType = msgspec.UNSET
    """Only this many of the newest rounds, and of the newest trained ones, keep their models. Unset means all."""
    keep_every: int | msgspec.UnsetType = msgspec.UNSET
    """The multiples of this number keep their models despite keep_rounds."""
    server_learning_rate: float | msgspec.UnsetType = msgspec.UNSET
    server_momentum: float | msgspec.UnsetType = msgspec.UNSET
    """Unset means 1 and 0. Try 0.9 with SGD on the boxes; with Adam it gains nothing (journal/server-momentum.md)."""

    def list_expiries(self, latest_round: int) -> tuple[Expiry, ...]:
        if not self.keep_rounds:
            return ()
        return (Expiry(latest_round + 1 - self.keep_rounds, self.keep_every or 0),)

    @property
    def is_compact(self) -> bool:
        return self.precision is Precision.COMPACT

    @property
    def has_remote_acknowledgement(self) -> bool:
        return self.acknowledgement is Acknowledgement.REMOTE

    @property
    def has_update_limits(self) -> bool:
        return self.update_limits is not False

    @property
    def tolerance_seconds(self) -> float:
        """How long after its opening every round still waits for an update that a trainer has timed to it."""
        return min(0.04 * self.round_period, self.collect_timeout / 2)

    @property
    def request_timeout(self) -> float:
        """How long one request may go unanswered."""
        return 2.5 * self.heartbeat_interval

    @property
    def catch_up_delay(self) -> float:
        """The seconds that timeouts can add to the download of a catch-up. See journal/catch-up.md."""
        return 10.0 + 4 * self.heartbeat_interval

    @property
    def failure_timeout(self) -> float:
        """How long a link, hub or coordinator may be silent before it is presumed dead."""
        return 3.25 * self.heartbeat_interval

    @property
    def progress_window(self) -> float:
        """How long a worker's rate is measured before it can get a backup. By then a dead one has been replaced."""
        return 5 * self.heartbeat_interval

    @property
    def catch_up_heartbeat_interval(self) -> float:
        """The unit of a catch-up's delays. It is capped, since promise P4's limit does not follow the heartbeat."""
        return min(self.heartbeat_interval, MAX_CATCH_UP_HEARTBEAT_SECONDS)

    def clamp_heartbeat_interval(self, min_interval: float = 0.0) -> "Settings":
        """Return the settings that a peer applies. Releases before 0.3.0 stored any positive heartbeat_interval."""
        interval = max(self.heartbeat_interval, min_interval, MIN_HEARTBEAT_SECONDS)
        return msgspec.structs.replace(self, heartbeat_interval=min(interval, MAX_HEARTBEAT_SECONDS))


class FormerMember(msgspec.Struct, frozen=True, array_like=True, gc=False):
    member: Member
    last_round: int
    """The round whose record removed the member."""


class VersionParameters(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The parameters of one roster version that are needed to interpret the rounds that it decided."""

    first_round: int
    id_count: int
    max_staleness: int

    @property
    def age_limit(self) -> int:
        """The rounds by which a base round in the staleness window can lag, however few of them count."""
        return max(self.max_staleness, compute_staleness_limit(self.id_count))


class Timeline(msgspec.Struct, frozen=True, array_like=True):
    """Identifies the history that a recovery from a lost majority began."""

    id: bytes
    first_round: int


class ChangeBase(msgspec.Struct, frozen=True, array_like=True):
    """The rosters for which a change may have been signed, if it outlasts those of a lower priority."""

    digest: bytes
    admin_version: int
    """These two are of the roster after the latest change that needed the admin key."""
    control_version: int
    """The version after the latest change that the admin key has signed."""


class Roster(msgspec.Struct, frozen=True, dict=True, omit_defaults=True):
    """Everything that only the admin key can change.

    The digest covers the encoding, which for a first roster must stay that of store version 1: a field at its
    default is omitted, except version, whose default comes from a factory.
    """

    members: tuple[Member, ...]
    settings: Settings
    version: int = msgspec.field(default_factory=int)
    former_members: tuple[FormerMember, ...] = ()
    versions: tuple[VersionParameters, ...] = msgspec.field(default=(), name="epochs")
    """One for each version, or none in a first roster. See list_versions."""
    key_generations: dict[int, int] = {}
    """The lowest accepted key generation of each member for which it is not 0."""
    pruned_round_count: int = 0
    """The operator has released every round below this number for deletion."""
    timeline: Timeline | None = msgspec.field(default=None, name="lineage")
    kept_record_count: int = 0
    """The newest pruned rounds, which were inside the staleness window, lose only their models (promise P3)."""
    extended_rounds: tuple[int, ...] = ()
    """Each follows a change with extends_window, and has the same start of the staleness window as the round before."""
    pins: dict[str, int] = {}
    """The round that the stable path holds, by site or ALL_SITES."""
    config: dict[str, Config] = {}
    """The values for the trainers, by site or ALL_SITES."""
    is_paused: bool = False
    signing_keys: dict[str, bytes] = {}
    """The public keys that may sign pins and config, by name."""
    replacement_rounds: tuple[int, ...] = ()
    """The rounds whose change has a Replacement, in ascending order."""

    @property
    def last_replacement_round(self) -> int:
        return self.replacement_rounds[-1] if self.replacement_rounds else 0

    expiries: tuple[Expiry, ...] = ()
    """Those of earlier values of keep_rounds and keep_every, so that a new value revives no round."""
    pause_rounds: tuple[int, ...] = ()
    """The rounds whose records have changed is_paused."""
    outbound_only_sites: tuple[str, ...] = ()
    """The sites that accept no connection from other sites, sorted. Their addresses are valid only in their LAN."""
    legacy_change_count: int | None = None
    """The changes that replay by the rules of store versions 1 to 7, or None if all do. The rounds of the later ones
    do not count towards max_staleness."""
    change_base: ChangeBase | None = None
    """None unless the latest change has only pins and config."""

    @property
    def admin_version(self) -> int:
        """The lowest version for which a change that needs the admin key may have been signed."""
        return self.change_base.admin_version if self.change_base else self.version

    def get_sharing_round(self, round_number: int) -> int:
        """Return the round of the pause during which round_number was decided, or else round_number.

        Rounds with the same result have the same replicas, and share the file of their model.
        """
        index = bisect.bisect_left(self.pause_rounds, round_number)
        return self.pause_rounds[index - 1] if index % 2 else round_number

    def find_pinned_round(self, site: str) -> int | None:
        return self.pins.get(site, self.pins.get(ALL_SITES))

    @cached_property
    def _extended_round_set(self) -> frozenset[int]:
        return frozenset(self.extended_rounds)

    @property
    def oldest_record_round(self) -> int:
        return self.pruned_round_count - self.kept_record_count

    @cached_property
    def by_id(self) -> dict[int, Member]:
        """The enrolled peers."""
        return {member.id: member for member in self.members}

    @cached_property
    def all_by_id(self) -> dict[int, Member]:
        """The enrolled peers and the removed ones, which records and unsettled updates may still name."""
        return {former.member.id: former.member for former in self.former_members} | self.by_id

    @cached_property
    def by_name(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}

    @property
    def id_count(self) -> int:
        """The number of ids issued so far, which is the id of the next new member."""
        return self.versions[-1].id_count if self.versions else len(self.members)

    def get_name(self, peer_id: int) -> str:
        """Return the name of an enrolled or removed peer, or a placeholder for a newer one."""
        member = self.all_by_id.get(peer_id)
        return member.name if member else f"#{peer_id}"

    def list_names(self, peer_ids: Iterable[int]) -> list[str]:
        return [self.get_name(peer_id) for peer_id in peer_ids]

    def find_removal_round(self, peer_id: int) -> int | None:
        return next((item.last_round for item in self.former_members if item.member.id == peer_id), None)

    def get_key_generation(self, peer_id: int) -> int:
        return self.key_generations.get(peer_id, 0)

    def list_versions(self) -> tuple[VersionParameters, ...]:
        return self.versions or (VersionParameters(0, self.id_count, self.settings.max_staleness),)

    def get_version(self, round_number: int) -> int:
        """Return the version of the roster that decided round_number."""
        return (
            bisect.bisect_right(
                self.list_versions(), round_number, key=lambda parameters: parameters.first_round
            )
            - 1
        )

    def get_parameters(self, round_number: int) -> VersionParameters:
        return self.list_versions()[self.get_version(round_number)]

    def get_max_staleness(self, round_number: int) -> int:
        """Return the highest staleness inside the window of round_number."""
        first_round = round_number
        while first_round in self._extended_round_set:
            first_round -= 1
        return max(
            self.get_parameters(number).max_staleness + round_number - number
            for number in range(first_round, round_number + 1)
        )

    def _count_uncounted_rounds(self, base_round: int, version: int) -> int:
        """Return how many rounds after base_round, and before those of version, do not count towards max_staleness."""
        if self.legacy_change_count is None:
            return 0
        return max(0, version - max(self.legacy_change_count, self.get_version(base_round + 1)))

    def compute_max_base_age(self, round_number: int) -> int:
        """Like get_max_staleness, but plus the rounds inside the window that do not count."""
        version, max_staleness = self.get_version(round_number), self.get_max_staleness(round_number)

        def count_rounds(age: int) -> int:
            return age - self._count_uncounted_rounds(round_number - 1 - age, version)

        ages = range(min(round_number - 1, self.get_parameters(round_number).age_limit) + 1)
        return max(max_staleness, bisect.bisect_right(ages, max_staleness, key=count_rounds) - 1)

    def find_oldest_base_round(self, round_number: int) -> int:
        """Return the start of the staleness window of round_number."""
        return bisect.bisect_left(range(round_number), round_number, key=self.get_last_round)

    def get_electorate(self, round_number: int) -> int:
        """Return the bitmap of the peers that were enrolled when round_number was decided."""
        removed = (former.member.id for former in self.former_members if former.last_round < round_number)
        return (1 << self.get_parameters(round_number).id_count) - 1 & ~make_bitmap(removed)

    def get_last_round(self, base_round: int) -> int:
        """Return the last round whose staleness window has base_round, unless max_staleness changes again.

        A later increase of max_staleness does not move the start of the window back.
        """
        versions = self.list_versions()
        for version in range(self.get_version(base_round + 1), len(versions)):
            parameters = versions[version]
            first_round = parameters.first_round + (parameters.first_round in self._extended_round_set)
            max_age = parameters.max_staleness + self._count_uncounted_rounds(base_round, version)
            expiry_round = max(first_round, base_round + 2 + min(max_age, parameters.age_limit))
            if version + 1 < len(versions) and expiry_round < versions[version + 1].first_round:
                break
        return expiry_round - 1

    def is_owner(self, peer_id: int, base_round: int) -> bool:
        """Return whether peer_id can have an update for base_round: it is enrolled, or was at that round."""
        return peer_id in self.by_id or base_round < self._last_rounds.get(peer_id, 0)

    @cached_property
    def _last_rounds(self) -> dict[int, int]:
        return {former.member.id: former.last_round for former in self.former_members}

    @cached_property
    def by_site(self) -> dict[str, list[int]]:
        """The peer ids of each site."""
        sites: dict[str, list[int]] = {}
        for member in self.members:
            sites.setdefault(member.site, []).append(member.id)
        return sites

    @cached_property
    def dialable_sites(self) -> dict[str, list[int]]:
        """The entries of by_site that are not in outbound_only_sites."""
        excluded = set(self.outbound_only_sites)
        return {site: peer_ids for site, peer_ids in self.by_site.items() if site not in excluded}

    def is_outbound_only(self, peer_id: int) -> bool:
        return peer_id in self.by_id and self.by_id[peer_id].site not in self.dialable_sites

    @cached_property
    def bitmap(self) -> int:
        return make_bitmap(self.by_id)

    @cached_property
    def hub_count(self) -> int:
        """The configured number of hubs, or the number that the link rates need. See journal/hub-election.md.

        That is the count nearest to sqrt(peers / 10) whose capacity reaches _required_hub_capacity. If none
        does, it is the count with the highest capacity. A fleet of many sites aims at sites / SITES_PER_HUB if that
        is more. See journal/queue-at-the-slowest-hub.md.
        """
        if self.settings.hub_count:
            return min(self.settings.hub_count, len(self.members))
        default = max(2, round(math.sqrt(len(self.members) / 10)))
        if len(self.by_site) >= MIN_CPU_BOUND_SITE_COUNT:
            default = max(default, min(len(self.by_site) // SITES_PER_HUB, MAX_DERIVED_HUB_COUNT))

        def get_rank(count: int) -> tuple[float, int]:
            return -min(self._compute_hub_capacity(count), self._required_hub_capacity), abs(count - default)

        counts = range(1, max(default, MAX_DERIVED_HUB_COUNT) + 1)
        return min(min(counts, key=get_rank), len(self.members))

    @cached_property
    def _site_rates(self) -> list[float]:
        """The hub_bytes_per_second of the sites that can have a hub, in descending order."""
        sites = self.dialable_sites or self.by_site
        return sorted((self.by_id[ids[0]].hub_bytes_per_second for ids in sites.values()), reverse=True)

    @cached_property
    def _required_hub_capacity(self) -> float:
        """The bytes per second at which the hubs exchange a model with every other site in 1 / HUB_RATE_MARGIN
        of the time that the slowest stated uplink needs for one model. It is 0 if no uplink is stated."""
        uplinks = (member.uplink_bytes_per_second for member in self.members if member.uplink_mbit)
        return HUB_RATE_MARGIN * (len(self.by_site) - 1) * min(uplinks, default=0.0)

    def _compute_hub_capacity(self, hub_count: int) -> float:
        """Return the total bytes per second of hub_count hubs with equal shards, at the fastest sites."""
        rates = self._site_rates[:hub_count]
        return len(rates) * rates[-1]

    @cached_property
    def _min_hub_bytes_per_second(self) -> float:
        """A site's share of _required_hub_capacity, and at most 1 / HUB_RATE_MARGIN of the rate of the slowest site
        that hub_count hubs need."""
        rates = self._site_rates[: self.hub_count]
        return min(self._required_hub_capacity / len(rates), rates[-1] / HUB_RATE_MARGIN)

    def has_slow_link(self, peer_id: int) -> bool:
        """Return whether the site of peer_id states rates that are too low for a hub, or is a slow majority."""
        member = self.by_id.get(peer_id)
        return member is not None and (
            member.hub_bytes_per_second < self._min_hub_bytes_per_second
            or member.site == self.slow_majority_site
        )

    @cached_property
    def slow_majority_site(self) -> str | None:
        """In a fleet of few sites it may have a hub, and is still the bottleneck after its outage."""
        sites = (site for site, peer_ids in self.by_site.items() if len(peer_ids) >= self.quorum_size)
        min_rate = self._site_rates[0] / HUB_RATE_MARGIN
        return next(
            (site for site in sites if self.by_id[self.by_site[site][0]].hub_bytes_per_second < min_rate),
            None,
        )

    def find_exporting_site(self, coordinator: int) -> str | None:
        """Return the slow majority site whose export a round of coordinator waits for. See Flag.EXPORTING."""
        return self.slow_majority_site if self.has_slow_link(coordinator) else None

    @cached_property
    def link_deficits(self) -> dict[int, float]:
        """The bytes per second by which each peer's site is too slow for a hub. An outbound-only site always is."""
        threshold = self._min_hub_bytes_per_second
        deficits = {member.id: max(0.0, threshold - member.hub_bytes_per_second) for member in self.members}
        return deficits | dict.fromkeys(filter(self.is_outbound_only, self.by_id), math.inf)

    @cached_property
    def well_connected(self) -> frozenset[int]:
        """The peers whose site is fast enough for a hub."""
        return frozenset(peer_id for peer_id, deficit in self.link_deficits.items() if not deficit)

    @cached_property
    def slowest_uplink_bytes_per_second(self) -> float:
        return min(member.uplink_bytes_per_second for member in self.members)

    @cached_property
    def slowest_lone_uplink_bytes_per_second(self) -> float:
        """Of the sites with one peer, or infinity if there is none."""
        members = (self.by_id[ids[0]] for ids in self.by_site.values() if len(ids) == 1)
        return min((member.uplink_bytes_per_second for member in members), default=math.inf)

    def estimate_intake_seconds(self, hubs: Sequence[int], model_size: int) -> float:
        """Return how long the slowest of hubs needs to receive its shard from every site, by the stated rates."""
        rate = min(self.all_by_id[hub].downlink_bytes_per_second for hub in hubs)
        return len(self.by_site) * model_size / len(hubs) / rate

    def is_slow_source(self, peer_id: int) -> bool:
        """Return whether peer_id serves other sites only as a last resort, since its batch needs its uplink.

        A peer that is not enrolled has no known rate, and is not slow.
        """
        return self.link_deficits.get(peer_id, 0.0) > 0

    @cached_property
    def encoded(self) -> bytes:
        """msgspec gives a Struct of 16 or more fields a 3-byte map header, and stored digests cover a 1-byte one."""
        data = msgspec.msgpack.encode(self)
        return bytes([0x80 | data[2]]) + data[3:] if data[:2] == b"\xde\x00" and data[2] < 16 else data

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.encoded)

    @property
    def quorum_size(self) -> int:
        return compute_quorum_size(len(self.members))

    def is_quorum(self, bitmap: int) -> bool:
        """Rule S1: a majority of the enrolled peers, and at least 3."""
        return (bitmap & self.bitmap).bit_count() >= self.quorum_size
