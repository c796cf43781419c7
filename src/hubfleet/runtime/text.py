"""Formatting for messages to operators."""

from collections.abc import Sequence


def format_list(items: Sequence[object], max_count: int = 5) -> str:
    """Join the first max_count of items with commas, and append the number of omitted ones."""
    listed = ", ".join(map(str, items[:max_count]))
    return f"{listed} and {len(items) - max_count:,} more" if len(items) > max_count else listed
