"""Measures the margin of the erasure-code symbols. A low one is no violation, since peers that are off lower it."""

from contextlib import suppress

from hubfleet.api.admin_client import AdminClient
from hubfleet.audit.live import AuditReport
from hubfleet.errors import PrunedError
from hubfleet.ledger.round_ranges import build_ranges


def audit_symbols(report: AuditReport, client: AdminClient) -> None:
    """Includes the records of expired rounds, and those that a prune has kept."""
    margins: dict[int, int] = {}
    with suppress(PrunedError):  # A prune deletes the oldest records.
        for round_number in range(report.last_round, -1, -1):
            if (margin := client.get_symbol_margin(round_number).margin) is None:
                return
            margins[round_number] = margin
    report.symbol_margin = min(margins.values(), default=None)
    report.rounds_without_margin = build_ranges(number for number, margin in margins.items() if margin < 0)
