"""The rules that an inventory and the fleet's settings must satisfy."""

import math
import re
import unicodedata
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import CATCH_UP_SECONDS as CATCH_UP_SECONDS
from hubfleet.ledger.roster import (
    COMMIT_INTERVAL_SECONDS,
    MAX_HEARTBEAT_SECONDS,
    MAX_PEER_ID,
    MIN_HEARTBEAT_SECONDS,
    MIN_QUORUM_SIZE,
    Settings,
    compute_staleness_limit,
)
from hubfleet.transport.address import ALL_INTERFACES, parse_address

MAX_KEPT_ROUND_COUNT = 10**9
MAX_SERVER_LEARNING_RATE = 100
MAX_ROUND_SECONDS = 540.0
"""From this round_period or collect_timeout on, a round has no latest close, which promise P5 needs."""
MAX_NAME_LENGTH = 63
RATE_COLUMNS = ("uplink_mbit", "downlink_mbit")
SITE_COLUMNS = (*RATE_COLUMNS, "outbound_only")
"""A value in any row of a site applies to the site."""
_MIN_RATE_MBIT, _MAX_RATE_MBIT = 0.001, 10_000_000
_NAME_PATTERN = re.compile(r"\w[\w.-]*")
_WILDCARD_HOSTS = (ALL_INTERFACES, "0.0.0.0", "::")


@dataclass(frozen=True)
class InventoryRow:
    """One peer. SITE_COLUMNS describe its site."""

    name: str
    site: str
    address: str
    api_address: str | None = None
    uplink_mbit: float | None = None
    downlink_mbit: float | None = None
    listen_address: str | None = None
    outbound_only: bool | None = None


def format_site_value(value: float) -> str:
    return str(value).lower() if isinstance(value, bool) else f"{value:g}"


class CellError(ConfigurationError):
    def __init__(self, row_number: int | str, column: str, reason: object) -> None:
        super().__init__(f"{_describe_row(row_number)}, column {column}: {reason}")


def _describe_row(row_number: int | str) -> str:
    return f"row {row_number}" if isinstance(row_number, int) else f"peer {row_number}"


def validate_rows(
    rows: Sequence[InventoryRow], row_numbers: Sequence[int | str] | None = None, is_partial: bool = False
) -> None:
    """Raise ConfigurationError for the first invalid row. With is_partial, rows need not be a whole fleet.

    row_numbers defaults to 1, 2, 3, ... For rows that are not from one file, it holds the peers' names.
    """
    first_uses: dict[tuple[str, Hashable], tuple[int, Any]] = {}
    labels: Sequence[int | str] = row_numbers or range(1, len(rows) + 1)
    # Which of the sites of a partial inventory are outbound-only depends on the roster.
    private_sites = {row.site for row in rows if row.outbound_only or is_partial}
    for index, (row_number, row) in enumerate(zip(labels, rows, strict=True)):
        _validate_cells(row, row_number)
        for column, key in _iterate_keys(row):
            value = getattr(row, column)
            first_index, first_value = first_uses.setdefault((column, key), (index, value))
            if first_index == index:
                continue
            first_row = _describe_row(labels[first_index])
            sites = {row.site, rows[first_index].site}
            if column == "address" and len(sites) == 2 and sites <= private_sites:
                continue
            if column in ("name", "address"):
                reason = f"{value!r} duplicates {first_value!r} in {first_row}"
            elif value == first_value:
                continue
            elif column == "site":
                reason = f"{value!r} is spelled {first_value!r} in {first_row}; use one spelling"
            else:
                reason = (
                    f"{format_site_value(value)} conflicts with {format_site_value(first_value)} in {first_row}; "
                    f"the peers of site {row.site!r} share one link"
                )
            raise CellError(row_number, column, reason)
    if is_partial and not rows:
        raise ConfigurationError("the inventory has no peers")
    if not is_partial and not MIN_QUORUM_SIZE <= len(rows) <= MAX_PEER_ID + 1:
        raise ConfigurationError(
            f"a fleet needs at least {MIN_QUORUM_SIZE} peers and at most {MAX_PEER_ID + 1}, "
            f"but the inventory has {len(rows)}"
        )


def _iterate_keys(row: InventoryRow) -> Iterator[tuple[str, Hashable]]:
    """Yield each column that is compared between rows, with the key under which rows are compared."""
    yield "name", _fold_text(row.name)
    yield "address", parse_address(row.address)
    yield "address", (row.site, parse_address(row.address))
    yield "site", _fold_text(row.site)
    for column in SITE_COLUMNS:
        if getattr(row, column) is not None:
            yield column, row.site


def _fold_text(text: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", text).casefold().split())


def _validate_cells(row: InventoryRow, row_number: int | str) -> None:
    for column in ("name", "site", "address"):
        if not getattr(row, column):
            raise CellError(row_number, column, "the cell is empty")
    for column in ("name", "site"):
        if len(getattr(row, column)) > MAX_NAME_LENGTH:
            raise CellError(row_number, column, f"the value is longer than {MAX_NAME_LENGTH} characters")
    if not _NAME_PATTERN.fullmatch(row.name):
        raise CellError(
            row_number,
            "name",
            f"{row.name!r} is unsafe as a directory name; use letters, digits, '_', '.' and '-', "
            "and do not start with '.' or '-'",
        )
    if not row.site.isprintable():
        raise CellError(row_number, "site", f"{row.site!r} contains an unprintable character")
    endpoints: dict[str, tuple[str, int]] = {}
    for column in ("address", "listen_address", "api_address"):
        if (address := getattr(row, column)) is not None:
            try:
                endpoints[column] = parse_address(address)
            except ValueError as error:
                raise CellError(row_number, column, error) from error
    if endpoints["address"][0] in _WILDCARD_HOSTS:
        reason = f"other peers cannot dial {row.address!r}; a wildcard belongs in listen_address"
        raise CellError(row_number, "address", reason)
    if "api_address" in endpoints:
        api_host, api_port = endpoints["api_address"]
        host, port = endpoints.get("listen_address", endpoints["address"])
        if api_host == ALL_INTERFACES:
            raise CellError(row_number, "api_address", "write 0.0.0.0 or [::] instead of '*'")
        if api_port == port and (api_host == host or api_host in _WILDCARD_HOSTS or host in _WILDCARD_HOSTS):
            raise CellError(row_number, "api_address", f"the peer protocol already uses port {port}")
    for column in RATE_COLUMNS:
        rate = getattr(row, column)
        if rate is not None and not _MIN_RATE_MBIT <= rate <= _MAX_RATE_MBIT:
            reason = f"{rate:g} is not between {_MIN_RATE_MBIT} and {_MAX_RATE_MBIT} Mbit/s"
            raise CellError(row_number, column, reason)


def validate_settings(settings: Settings, peer_count: int) -> None:
    """Raise ConfigurationError naming the command-line option that is invalid."""

    def require(name: str, is_valid: Callable[[float], bool], rule: str, reason: str = "") -> None:
        if (value := getattr(settings, name)) not in (None, msgspec.UNSET) and not is_valid(value):
            text = f"{value:.12g}" if isinstance(value, float) else value
            raise ConfigurationError(f"--{name.replace('_', '-')} must be {rule}, not {text}{reason}")

    for name in ("round_period", "max_update_norm"):
        require(name, lambda value: 0 <= value < math.inf, "finite and at least 0")
    for name in ("collect_timeout", "heartbeat_interval"):
        require(name, lambda value: 0 < value < math.inf, "finite and greater than 0")
    for name in ("round_period", "collect_timeout"):
        reason = f": that contradicts a commit every {COMMIT_INTERVAL_SECONDS:g} s"
        require(name, lambda value: value < MAX_ROUND_SECONDS, f"below {MAX_ROUND_SECONDS:g}", reason)
    require(
        "heartbeat_interval",
        lambda value: value >= MIN_HEARTBEAT_SECONDS,
        f"at least {MIN_HEARTBEAT_SECONDS:g}",
        ": a request would time out before its TLS handshake ends",
    )
    require(
        "heartbeat_interval",
        lambda value: value < MAX_HEARTBEAT_SECONDS,
        f"below {MAX_HEARTBEAT_SECONDS:g}",
        f": that contradicts catching up within {CATCH_UP_SECONDS:g} s",
    )
    rule = f"between 1 and the number of peers ({peer_count})"
    require("hub_count", lambda value: 1 <= value <= peer_count, rule)
    for name in ("keep_rounds", "keep_every"):
        require(name, lambda value: 0 <= value <= MAX_KEPT_ROUND_COUNT, f"from 0 to {MAX_KEPT_ROUND_COUNT}")
    rule = f"above 0 and at most {MAX_SERVER_LEARNING_RATE}"
    require("server_learning_rate", lambda value: 0 < value <= MAX_SERVER_LEARNING_RATE, rule)
    require("server_momentum", lambda value: 0 <= value < 1, "at least 0 and below 1")
    if settings.keep_every and not settings.keep_rounds:
        raise ConfigurationError("--keep-every needs --keep-rounds, without which all rounds are kept")
    validate_max_staleness(settings.max_staleness, peer_count)


def validate_max_staleness(max_staleness: int, id_count: int) -> None:
    """Raise ConfigurationError unless max_staleness is within the limit for id_count peer ids."""
    limit = compute_staleness_limit(id_count)
    if not 0 <= max_staleness <= limit:
        raise ConfigurationError(
            f"--max-staleness must be between 0 and {limit} for {id_count} peers, not {max_staleness}"
        )
