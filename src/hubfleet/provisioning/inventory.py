"""Reads the inventory, a CSV file as spreadsheets save it. Rows are numbered as a spreadsheet shows them."""

import csv
import difflib
import io
import re
from collections.abc import Iterator
from dataclasses import fields
from pathlib import Path

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.validation import RATE_COLUMNS, CellError, InventoryRow, validate_rows

__all__ = ["InventoryRow", "read_inventory"]

MAX_INVENTORY_BYTES = 32 * 2**20
_MAX_HEADER_ROW_NUMBER = 50
_DELIMITERS = ",;\t|"
_COLUMNS = tuple(field.name for field in fields(InventoryRow))
_REQUIRED_COLUMNS = ("name", "site", "address")
_NUMBER_PATTERN = re.compile(r"[+-]?([0-9]+[.,]?[0-9]*|[.,][0-9]+)([eE][+-]?[0-9]+)?")
_AMBIGUOUS_NUMBER_PATTERN = re.compile(r"\+?[1-9][0-9]{0,2}[.,][0-9]{3}")
_FLAG_VALUES = {
    "": None,
    **dict.fromkeys(("true", "yes", "y", "1", "1.0", "x"), True),
    **dict.fromkeys(("false", "no", "n", "0", "0.0"), False),
}


def read_inventory(path: Path, is_partial: bool = False) -> list[InventoryRow]:
    """Return the validated rows. Raises ConfigurationError naming the file, row and column.

    With is_partial, the file may list fewer peers than a fleet needs.
    """
    try:
        return _parse_inventory(_read_text(path), is_partial)
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from error


def _read_text(path: Path) -> str:
    try:
        with open(path, "rb") as file:
            data = file.read(MAX_INVENTORY_BYTES + 1)
    except OSError as error:
        raise ConfigurationError(f"cannot read the inventory: {error.strerror}") from error
    if len(data) > MAX_INVENTORY_BYTES:
        raise ConfigurationError(f"the inventory is larger than {MAX_INVENTORY_BYTES} bytes")
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = data.count(b"\n", 0, error.start) + 1
        raise ConfigurationError(
            f"line {line_number} is not UTF-8 text; save the file as CSV UTF-8"
        ) from error


def _parse_inventory(text: str, is_partial: bool) -> list[InventoryRow]:
    delimiter, header_number, header = _find_header(text)
    indexes = _index_columns(header, header_number)
    rows, row_numbers = [], []
    for row_number, cells in _iterate_rows(text, delimiter):
        if row_number <= header_number or not any(cells):
            continue
        if any(cells[len(header) :]):
            raise ConfigurationError(
                f"row {row_number} has {len(cells)} cells, but the header has {len(header)}; "
                f"quote a value that contains {delimiter!r}"
            )
        cells += [""] * (len(header) - len(cells))
        if [_normalize_heading(cell) for cell in cells[: len(header)]] == header:
            continue  # Concatenated files repeat the header.
        rows.append(_parse_row({column: cells[index] for column, index in indexes.items()}, row_number))
        row_numbers.append(row_number)
    validate_rows(rows, row_numbers, is_partial)
    return rows


def _iterate_rows(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    row_number = 0
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    try:
        for row_number, cells in enumerate(reader, start=1):
            lines = (line for cell in cells if re.search("[\r\n]", cell) for line in cell.splitlines())
            if any(line.count(delimiter) >= 2 and ":" in line for line in lines):
                raise ConfigurationError(f"row {row_number} has an unclosed quote that spans other rows")
            yield row_number, [cell.strip() for cell in cells]
    except csv.Error as error:
        raise ConfigurationError(f"row {row_number + 1} is not valid CSV: {error}") from error


def _normalize_heading(heading: str) -> str:
    return "_".join(re.findall(r"[^\W_]+", heading.casefold()))


def _find_header(text: str) -> tuple[str, int, list[str]]:
    """Return the delimiter, row number and headings of the row that names the most required columns."""
    best: tuple[str, int, list[str]] = (",", 1, [])
    missing = list(_REQUIRED_COLUMNS)
    for delimiter in _DELIMITERS:
        for row_number, cells in _iterate_rows(text, delimiter):
            if row_number > _MAX_HEADER_ROW_NUMBER:
                break
            headings = [_normalize_heading(cell) for cell in cells]
            absent = [column for column in _REQUIRED_COLUMNS if column not in headings]
            if not absent:
                return delimiter, row_number, headings
            if len(absent) < len(missing):
                best, missing = (delimiter, row_number, headings), absent
    if best[2]:
        raise CellError(best[1], missing[0], "the header lacks this required column")
    raise ConfigurationError(
        f"no header with the columns name, site and address in the first {_MAX_HEADER_ROW_NUMBER} rows; "
        "the file must be CSV UTF-8"
    )


def _index_columns(header: list[str], row_number: int) -> dict[str, int]:
    """Map each known column to its index. Other columns are ignored unless they look misspelled."""
    indexes: dict[str, int] = {}
    absent = [column for column in _COLUMNS if column not in header]
    for index, heading in enumerate(header):
        if heading in indexes:
            raise CellError(row_number, heading, "the header has this column twice")
        if heading in _COLUMNS:
            indexes[heading] = index
            continue
        stem = heading.partition("_")[0]
        similar = [column for column in absent if column.partition("_")[0] == stem]
        similar += difflib.get_close_matches(heading, absent, cutoff=0.9)
        if similar:
            reason = f"unknown column; rename it to {similar[0]}, or to something unlike that to ignore it"
            raise CellError(row_number, heading, reason)
    return indexes


def _parse_row(cells: dict[str, str], row_number: int) -> InventoryRow:
    uplink_mbit, downlink_mbit = (
        _parse_rate(cells.get(column, ""), row_number, column) for column in RATE_COLUMNS
    )
    if (flag := cells.get("outbound_only", "")).casefold() not in _FLAG_VALUES:
        raise CellError(row_number, "outbound_only", f"{flag!r} is not true, false, yes, no, 1, 0 or empty")
    return InventoryRow(
        name=cells["name"],
        site=cells["site"],
        address=cells["address"],
        api_address=cells.get("api_address") or None,
        uplink_mbit=uplink_mbit,
        downlink_mbit=downlink_mbit,
        listen_address=cells.get("listen_address") or None,
        outbound_only=_FLAG_VALUES[flag.casefold()],
    )


def _parse_rate(cell: str, row_number: int, column: str) -> float | None:
    if not cell:
        return None
    if _AMBIGUOUS_NUMBER_PATTERN.fullmatch(cell):
        reason = f"{cell!r} is ambiguous; write it with no thousands separator and not exactly 3 decimals"
        raise CellError(row_number, column, reason)
    if not _NUMBER_PATTERN.fullmatch(cell):
        reason = f"{cell!r} is not a number; write Mbit/s with no unit or thousands separator, or nothing"
        raise CellError(row_number, column, reason)
    return float(cell.replace(",", "."))
