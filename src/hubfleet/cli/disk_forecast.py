"""What `init`, `members` and `status` say about the cost of the rounds and the growth of the archive."""

from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.archive.space import BLOCK_OVERHEAD_BYTES, compute_symbol_share, count_rounds_until_full
from hubfleet.cli.common import print_table
from hubfleet.ledger.roster import Precision, Roster
from hubfleet.model.layout import Layout
from hubfleet.provisioning.link_bound import compute_link_bound, estimate_round_sizes
from hubfleet.storage.disk import UNKNOWN_FREE_BYTES
from hubfleet.views import StatusView

RECORD_BYTES_PER_UPDATE = 26
TIME_UNITS = (("years", 365 * 86400), ("days", 86400), ("hours", 3600), ("minutes", 60))
# Fitted to the main benchmark. See journal/round-forecast.md.
WAN_OVERHEAD = 1.08
PROCESSING_SECONDS_PER_BYTE = 6e-8
WRITTEN_BATCH_COUNT = 2.3
MIN_SAVED_SECONDS = 10.0


def print_round_forecast(roster: Roster, layout: Layout) -> None:
    """Print both precisions, for a site without a hub and without training time."""
    rows, seconds = [("PRECISION", "ROUND", "WAN_PER_SITE_AND_MONTH", "WRITTEN_PER_BOX_AND_DAY")], {}
    replica_share = max(map(ReplicaPlacement(roster).get_share, roster.by_id))
    symbol_share = compute_symbol_share(len(roster.members), layout.model_size)
    for precision in Precision:
        batch_size, change_size = estimate_round_sizes(layout, precision is Precision.COMPACT)
        link_seconds = WAN_OVERHEAD * compute_link_bound(roster, batch_size, change_size)
        seconds[precision] = link_seconds + PROCESSING_SECONDS_PER_BYTE * layout.vector_size
        rounds_per_day = 86400 / max(roster.settings.round_period, seconds[precision])
        wan = 30 * rounds_per_day * WAN_OVERHEAD * (batch_size + change_size)
        # Besides the stable path, a compact round writes a whole model only on its replicas.
        model_count = 1 + symbol_share + (replica_share if precision is Precision.COMPACT else 1)
        stored_size = model_count * layout.model_size + change_size * (precision is Precision.COMPACT)
        written = rounds_per_day * (WRITTEN_BATCH_COUNT * batch_size + stored_size)
        rows.append((precision, f"{seconds[precision]:.1f} s", _format_bytes(wan), _format_bytes(written)))
    print_table(rows)
    saved_seconds = seconds[Precision.EXACT] - seconds[Precision.COMPACT]
    if saved_seconds >= MIN_SAVED_SECONDS and not roster.settings.is_compact:
        print(f"--precision compact is recommended: on these links it saves {saved_seconds:.0f} s per round.")


def describe_archive_growth(roster: Roster, model_size: int, vector_size: int, free_bytes: int) -> str:
    """free_bytes is that of the machine which runs `init`, since the disks of the boxes are unknown."""
    round_bytes = model_size + RECORD_BYTES_PER_UPDATE * len(roster.members) + BLOCK_OVERHEAD_BYTES
    share = max(map(ReplicaPlacement(roster).get_share, roster.by_id))
    share += compute_symbol_share(len(roster.members), round_bytes)
    round_count, period = (
        count_rounds_until_full(roster, free_bytes, round_bytes, vector_size, share),
        roster.settings.round_period,
    )
    rate = f"{_format_bytes(share * round_bytes)} per round"
    if period:
        rate += f", {_format_bytes(share * round_bytes * 86400 / period)} per day"
    if free_bytes == UNKNOWN_FREE_BYTES:
        return f"Archive: a box stores up to {rate}."
    return (
        f"Archive: a box stores up to {rate}. A disk with {_format_bytes(free_bytes)} free, as here, is full "
        f"in {_format_forecast(round_count, round_count * period or None)}. "
        "Set --keep-rounds, or run `hubfleet prune` before then."
    )


def describe_disk(status: StatusView) -> str | None:
    if status.free_disk_bytes is None:
        return None
    free = f"{_format_bytes(status.free_disk_bytes)} free"
    if status.is_disk_full:
        return f"{free}, full: run `hubfleet prune`"
    if status.rounds_until_disk_full is None:
        return free
    return (
        f"{free}, full in {_format_forecast(status.rounds_until_disk_full, status.seconds_until_disk_full)}"
    )


def _format_forecast(round_count: int, seconds: float | None) -> str:
    if seconds is None:
        return f"{round_count:,} rounds"
    unit, unit_seconds = next((item for item in TIME_UNITS if seconds >= 2 * item[1]), ("seconds", 1))
    return f"{round_count:,} rounds (about {seconds / unit_seconds:,.0f} {unit})"


def _format_bytes(byte_count: float) -> str:
    return f"{byte_count / 1e9:,.1f} GB" if byte_count >= 1e9 else f"{byte_count / 1e6:,.2f} MB"
