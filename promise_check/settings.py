"""The parameters of one run, including the limits that its record is checked against."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    """Durations are in seconds."""

    site_sizes: tuple[int, ...] = (3, 3, 3)
    parameter_count: int = 25_000
    round_period: float = 1
    collect_timeout: float = 2
    max_staleness: int = 288
    heartbeat_interval: float = 2
    has_trainers: bool = False  # Every second peer runs `--trainer` instead of an HTTP client.
    has_own_disks: bool = False  # Each `data/` is an ext4 mount that can be frozen or filled.
    disk_mib: int = 700  # Of each such mount.
    starts_on_old_release: bool = False
    init_age_hours: int = 0  # `hubfleet init` runs under `faketime`, this long ago.
    has_recovery: bool = False  # Each update names its `base_record_hash`, as it must after a recovery.
    is_started_by_scenario: bool = False  # Otherwise every peer runs and has an update included first.
    has_statistic: bool = False  # The model has a running variance. Not with `has_trainers`.
    is_observed: bool = False  # Updates have a metric, and an `Observer` watches each peer.
    extra_tensors: tuple[str, ...] = ()  # Keys of `dtypes.INITIAL_TENSORS`, beside the float32 tensors.
    precision: str = "exact"  # At the start.
    checks_blocks: bool = False  # `precision` also checks each block of a rounded tensor.
    has_controls: bool = False  # The operator pins, replaces the model, pauses and changes settings.
    has_eight_bit_batches: bool = False  # The inventory of the old release has `batch_bits` 8.
    nat_sites: tuple[str, ...] = ()  # They are `outbound_only`, behind a NAT that drops idle flows.
    poll_interval: float = 0.2
    isolation_limit: float = 15
    catch_up_limit: float = 60
    commit_gap_limit: float = 60  # P5 allows 600 s at the default collect timeout of 180 s.
    inclusion_limit: float = 60
    check_names: tuple[str, ...] = ()  # The checks that the record supports. Empty for all.

    @property
    def is_large(self) -> bool:
        return sum(self.site_sizes) > 100

    def assign_sites(self) -> dict[str, str]:
        """Return the site of each peer of the first roster."""
        return {
            f"s{site_index}-p{peer_index}": f"s{site_index}"
            for site_index, size in enumerate(self.site_sizes)
            for peer_index in range(size)
        }


def create_large_settings(peer_count: int, parameter_count: int, collect_timeout: float) -> Settings:
    """Return settings with skewed site sizes: 1,000 peers have 75 sites of 5 to 106 peers."""
    shares = [rank**-0.65 for rank in range(1, max(5, peer_count * 3 // 40) + 1)]
    sizes = [int(peer_count * share / sum(shares)) for share in shares]
    for index in range(peer_count - sum(sizes)):
        sizes[index] += 1
    return Settings(
        site_sizes=tuple(sizes),
        parameter_count=parameter_count,
        collect_timeout=collect_timeout,
        poll_interval=2,
        isolation_limit=20,  # One process polls every peer, so it sees a state later.
        inclusion_limit=120,
    )


def compute_quorum_size(peer_count: int) -> int:
    return max(3, peer_count // 2 + 1)
