"""The shape, settings and load of a simulated fleet, and their derivation from a seed."""

import random
from dataclasses import dataclass, field, replace
from functools import cached_property

import msgspec

from hubfleet.ledger.roster import Member, Roster, Settings

SPARE_COUNT = 8
MIN_NAT_IDLE_HEARTBEATS = 4


@dataclass(frozen=True)
class Site:
    """A rate of None is unlimited."""

    peer_count: int
    uplink_mbit: float | None = None
    downlink_mbit: float | None = None
    roster_rate_factor: float = 1.0
    """The roster states this multiple of the site's true link rates."""
    round_trip_time: float | None = None
    """To a site with the same value. None draws it from FleetConfig.wan_latency."""
    is_outbound_only: bool = False
    """The site is behind NAT, and the roster says so."""


@dataclass(frozen=True)
class FleetConfig:
    """Times are in seconds. Peer ids are assigned site by site."""

    sites: tuple[Site, ...]
    settings: Settings = field(default_factory=lambda: Settings(round_period=0.0, collect_timeout=15.0))
    training_time: float = 3.0
    """The median over peers. Each peer has its own speed."""
    irregular_update_probability: float = 0.05
    """The probability, each, of a skipped round, a stale base, a repeated request and a straggler."""
    has_timed_training: bool = False
    """If False, the trainers start at once, as they do without time to spare."""
    coordinates_per_peer: int = 64
    dense_value_count: int = 0
    """The size of a second tensor, which the compact precision rounds. See deltas.py."""
    chunk_count: int = 4
    scaled_model_bytes: float | None = None
    """Scale all payloads so that the model costs the link time and counts of this many bytes."""
    lan_mbit: float | None = None
    has_rates_in_roster: bool = True
    wan_latency: float = 0.03
    latency_jitter: float = 0.5
    """Each frame is delayed by a random extra of up to this multiple of the latency."""
    connection_timeout: float = 900.0
    nat_idle_timeout: float = 30.0
    """After this time without a frame, a connection through NAT loses all further ones, in both directions."""
    disk_latency: float = 0.005
    max_clock_drift: float = 1e-3
    status_sample_heartbeats: float = 1.0
    """The interval at which the checkers see every status, besides at each new round of a peer."""
    round_view_stride: int = 1
    """One peer in this many shows each round to the checkers. A view costs O(peers)."""

    spare_site_indexes: tuple[int, ...] = ()
    """The site index of each host that an operator can add. Their ids follow those of the first roster."""

    @cached_property
    def site_indexes(self) -> list[int]:
        """The site index of each peer id, spares included."""
        indexes = [index for index, site in enumerate(self.sites) for _ in range(site.peer_count)]
        return [*indexes, *self.spare_site_indexes]

    @property
    def peer_count(self) -> int:
        return len(self.site_indexes) - len(self.spare_site_indexes)

    @property
    def coordinate_count(self) -> int:
        return self.coordinates_per_peer * self.peer_count

    @property
    def value_count(self) -> int:
        return self.coordinate_count + self.dense_value_count

    @property
    def byte_scale(self) -> float:
        return self.scaled_model_bytes / (4 * self.value_count) if self.scaled_model_bytes else 1

    def create_roster(self) -> Roster:
        members = tuple(self.create_members()[: self.peer_count])
        sites = sorted(f"s{index}" for index, site in enumerate(self.sites) if site.is_outbound_only)
        return Roster(members, self.settings, outbound_only_sites=tuple(sites))

    def create_members(self) -> list[Member]:
        """Link rates are divided by byte_scale, so that a peer's estimate of a transfer time is right."""
        members = []
        for peer_id, site_index in enumerate(self.site_indexes):
            site = self.sites[site_index]
            rates = (site.uplink_mbit, site.downlink_mbit) if self.has_rates_in_roster else (None, None)
            scaled_rates = [rate and rate * site.roster_rate_factor / self.byte_scale for rate in rates]
            name = f"p{peer_id}"
            address = f"{name}.invalid:7000"
            members.append(Member(peer_id, name, f"s{site_index}", address, *scaled_rates))
        return members


def create_sites(*peer_counts: int) -> tuple[Site, ...]:
    """Return sites with unlimited links."""
    return tuple(Site(peer_count) for peer_count in peer_counts)


def generate_config(rng: random.Random, min_peer_count: int = 5, max_peer_count: int = 50) -> FleetConfig:
    """Small fleets are the most frequent: they are cheap, and their quorums have the least slack."""
    peer_count = round(min_peer_count * (max_peer_count / min_peer_count) ** (rng.random() ** 1.7))
    has_default_settings = peer_count <= 7 and rng.random() < 0.15
    settings = Settings() if has_default_settings else _generate_settings(rng)
    heartbeat = settings.heartbeat_interval
    config = FleetConfig(
        sites=create_sites(*_generate_site_sizes(rng, peer_count)),
        settings=settings,
        training_time=settings.collect_timeout * rng.uniform(0.1, 0.4),
        irregular_update_probability=rng.choice((0.0, 0.03, 0.1)),
        chunk_count=rng.randint(2, 6),
        wan_latency=heartbeat * rng.choice((0.002, 0.015, 0.04)),
        latency_jitter=rng.choice((0.1, 0.5, 3.0)),
        connection_timeout=rng.choice((20.0, 900.0)),
        disk_latency=heartbeat * rng.choice((0.0005, 0.003, 0.015)),
    )
    if rng.random() < 0.75:
        return config
    # One model takes about 1/20 heartbeat on the slowest uplink, so every site can upload within a round.
    sites = tuple(
        Site(site.peer_count, rng.choice((1, 2, 10)) * 10.0 * site.peer_count, rng.choice((100.0, 500.0)))
        for site in config.sites
    )
    return replace(
        config,
        sites=sites,
        lan_mbit=1000.0,
        scaled_model_bytes=heartbeat * 62_500,
        has_rates_in_roster=rng.random() < 0.7,
    )


def add_spares(config: FleetConfig, rng: random.Random) -> FleetConfig:
    """Return config with hosts that can be added, to its sites and to a new one."""
    sites = (*config.sites, replace(max(config.sites, key=lambda site: site.uplink_mbit or 0), peer_count=0))
    indexes = tuple(rng.choice((len(sites) - 1, rng.randrange(len(sites)))) for _ in range(SPARE_COUNT))
    return replace(config, sites=sites, spare_site_indexes=indexes)


def add_nat(config: FleetConfig, rng: random.Random) -> FleetConfig:
    """Return config with some of its sites behind NAT, and at least one not. The timeout is the shortest supported."""
    share, kept_index = rng.choice((0.3, 0.5, 0.8)), rng.choice(config.site_indexes[: config.peer_count])
    sites = tuple(
        replace(site, is_outbound_only=index != kept_index and rng.random() < share)
        for index, site in enumerate(config.sites)
    )
    heartbeat = config.settings.heartbeat_interval * (
        2 if config.spare_site_indexes else 1
    )  # A change may double it.
    return replace(config, sites=sites, nat_idle_timeout=MIN_NAT_IDLE_HEARTBEATS * heartbeat)


def add_timed_training(config: FleetConfig) -> FleetConfig:
    """Return config with a round period that leaves its trainers time to spare."""
    round_period = max(config.settings.round_period, 3 * config.training_time)
    settings = msgspec.structs.replace(config.settings, round_period=round_period)
    return replace(config, settings=settings, has_timed_training=True)


def _generate_settings(rng: random.Random) -> Settings:
    heartbeat = rng.choice((0.5, 1.0, 2.0, 2.0))
    return Settings(
        round_period=heartbeat * rng.choice((0, 0, 3, 8)),
        collect_timeout=heartbeat * rng.choice((4, 7, 12)),
        hub_count=rng.choice((None, None, 1, 3, 5)),
        max_staleness=rng.choice((288, 288, 288, 8, 4, 1)),
        heartbeat_interval=heartbeat,
    )


def _generate_site_sizes(rng: random.Random, peer_count: int) -> list[int]:
    shape = rng.choice(("skewed", "skewed", "skewed", "single", "separate"))
    if shape != "skewed":
        return [peer_count] if shape == "single" else [1] * peer_count
    sizes = [1] * rng.randint(2, max(3, peer_count // 3))
    weights = [rng.lognormvariate(0.0, 1.0) for _ in sizes]
    for index in rng.choices(range(len(sizes)), weights, k=peer_count - len(sizes)):
        sizes[index] += 1
    return sizes
