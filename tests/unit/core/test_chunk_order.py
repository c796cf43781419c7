"""Which chunks a download requests from a hub."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

from hubfleet.dissemination import download
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.record import ModelManifest
from hubfleet.runtime.buffers import compute_digest
from tests.unit.core.builders import create_roster


def test_hub_is_asked_first_for_the_chunks_of_its_shard_that_no_other_source_has(monkeypatch):
    monkeypatch.setattr(download, "get_time", lambda: 0.0)
    monkeypatch.setattr(download.Download, "_start_request", start_request := Mock())
    roster = create_roster(1, 1, 1, 1)
    context = Mock(roster=roster, settings=roster.settings, member=roster.by_id[3], peer_id=3)
    context.downlink_bytes_per_second = context.member.downlink_bytes_per_second
    context.ledger.round = 0
    context.rng, context.messenger = random.Random(0), SimpleNamespace(is_sending_to=lambda peer_id: False)
    delta = ModelManifest.from_chunk_digests(
        8, 1, tuple(compute_digest(bytes([index])) for index in range(8))
    )
    target = Target(1, delta, hubs=(0, 1), live_peers=roster.bitmap, model=None, parent=delta)
    transfer = download.Download(context, target, ModelBuffer(delta), False, False, Mock(), Mock())

    transfer.request_chunks({0: 0b0011_1111, 2: 0b0000_0011}, Mock(has_room=Mock(side_effect=[True, False])))

    assert start_request.call_args.args[:2] == (0, 0b0000_1100)
