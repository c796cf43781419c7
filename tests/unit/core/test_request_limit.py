"""How many requests a download keeps in flight on a link with the minimum window."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from hubfleet.dissemination.download import Download
from hubfleet.dissemination.duplicates import DuplicatePolicy
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.record import ModelManifest
from hubfleet.runtime.buffers import compute_digest
from hubfleet.transport.pacer import Pacer
from tests.unit.core.builders import create_roster


@pytest.mark.parametrize(
    ("is_committed", "is_uploading", "expected_count"), [(True, True, 3), (True, False, 2), (False, True, 2)]
)
def test_committed_round_gets_a_third_request_behind_an_upload(
    monkeypatch, is_committed, is_uploading, expected_count
):
    monkeypatch.setattr(DuplicatePolicy, "is_measured", lambda policy, source: True)
    roster = create_roster(1, 1)
    context = Mock(roster=roster, settings=roster.settings, member=roster.by_id[1], peer_id=1)
    context.downlink_bytes_per_second = context.member.downlink_bytes_per_second
    context.ledger.round, context.rng = int(is_committed), random.Random(0)
    context.messenger.is_sending_to.return_value = is_uploading
    context.transfer_engine.get_downlink.return_value = Pacer(initial_window_bytes=1)
    context.tasks.spawn.side_effect = lambda request: request.close()
    model = ModelManifest.from_chunk_digests(8, 1, (compute_digest(b"0"),) * 8)
    target = Target(1, model, hubs=(0,), live_peers=roster.bitmap, model=None, parent=None)

    async def start_requests():
        download = Download(context, target, ModelBuffer(model), False, False, Mock(), Mock())
        download.request_chunks({0: 0xFF}, Pacer(initial_window_bytes=1))

    asyncio.run(start_requests())

    assert context.tasks.spawn.call_count == expected_count
