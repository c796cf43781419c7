"""Which model or delta a peer downloads next."""

from unittest.mock import Mock

import pytest

from hubfleet.dissemination import target_selection


@pytest.mark.parametrize("site_rounds", [{1}, set()])
def test_download_continues_while_the_path_is_pending_only_as_the_import_of_its_site(
    monkeypatch, site_rounds
):
    """A peer that was cut off ended it, and restarted it for its site's chunks, in a loop that sent requests."""
    monkeypatch.setattr(target_selection, "get_time", lambda: 0.0)
    context, server, latest_record = Mock(), Mock(held_round=0), Mock(round=11)
    context.ledger.round, context.ledger.record, context.settings.round_period = 11, latest_record, 0.0
    server.adverts.list_site_downloads.return_value = site_rounds
    server.get_site_chunks.return_value = 0b1
    candidate, committed = (
        Mock(round=1, key=(1, b"delta"), is_site_only=False, count_missing_bytes=lambda chunks: 1)
        for _ in range(2)
    )
    selector = target_selection.TargetSelector(context, Mock(), Mock(), server, Mock(), Mock())
    monkeypatch.setattr(
        selector, "_list_record_targets", lambda record: [] if record is latest_record else [committed]
    )
    download = Mock(was_cut_off=True, target=candidate, get_idle_seconds=lambda: 0.0)

    assert selector.choose_target(download, None, [latest_record]) is (committed if site_rounds else None)
