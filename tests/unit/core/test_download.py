"""Which requests a download sends, and to which sources."""

import asyncio
import random
from unittest.mock import Mock

from hubfleet.dissemination.adverts import ALL_CHUNKS, Advert, AdvertExchange
from hubfleet.dissemination.download import Download
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.record import ModelManifest
from hubfleet.runtime.buffers import compute_digest
from hubfleet.runtime.tasks import Signal
from hubfleet.transport.pacer import Pacer
from tests.unit.core.builders import create_roster

MODEL = bytes(range(64))
MANIFEST = ModelManifest.from_model(MODEL, 16)
TARGET = Target(1, MANIFEST, (), 0b111, MANIFEST, None)


def create_download(target, read_model):
    """read_model stands for each call to a source, which are all in other sites."""
    roster = create_roster(1, 1, 1)
    context = Mock(roster=roster, settings=roster.settings, member=roster.members[0], peer_id=0)
    context.downlink_bytes_per_second = context.member.downlink_bytes_per_second
    context.ledger.round, context.rng, context.tasks.spawn = 1, random.Random(0), asyncio.create_task
    context.is_in_site.return_value = context.messenger.is_sending_to.return_value = False
    context.messenger.call = lambda source, request, response_type, **options: read_model(request)
    buffer = ModelBuffer(target.manifest, is_delta=target.parent is not None)
    return Download(context, target, buffer, True, True, Signal(), Mock())


async def request_until(predicate, download, pacer):
    """Return whether predicate holds within 1,000 iterations of the event loop."""
    for _ in range(1000):
        if predicate():
            return True
        download.request_chunks({1: ALL_CHUNKS}, pacer)
        await asyncio.sleep(0)
    return False


def test_download_completes_after_its_overdue_requests_were_cancelled():
    requests = []

    async def read_model(request):
        requests.append(request)
        if len(requests) == 1:
            await asyncio.Event().wait()
        return True, MODEL[request.offset : request.offset + request.size]

    async def run_download():
        download, pacer = create_download(TARGET, read_model), Pacer()
        assert await request_until(lambda: requests, download, pacer)
        download.abandon_source(1, 0.0)  # Like a timeout, it makes the request overdue.
        assert await request_until(lambda: download.failing_sources, download, pacer)

        download.cancel_overdue_requests()

        assert await request_until(lambda: download.buffer.is_complete, download, pacer)

    asyncio.run(run_download())


def test_request_for_a_delta_spans_its_empty_chunks():
    chunks, requests = [bytes([index]) * 4 * (index % 2) for index in range(48)], []
    digests, sizes = tuple(map(compute_digest, chunks)), tuple(map(len, chunks))
    delta = ModelManifest.from_chunk_digests(48 * 16, 16, digests, sizes)

    async def read_model(request):
        requests.append(request)
        return True, b"".join(chunks)[request.offset : request.offset + request.size]

    async def run_download():
        download = create_download(Target(1, delta, (), 0b111, MANIFEST, MANIFEST), read_model)
        assert await request_until(lambda: download.buffer.is_complete, download, Pacer())
        assert download.buffer.data == b"".join(chunks)

    asyncio.run(run_download())

    assert len(requests) <= 2  # A download starts at a random chunk, and wraps around.


def test_neighbour_with_a_slow_port_is_a_source_of_what_no_other_offers():
    context = Mock(heartbeat_interval=2.0)
    context.transfer_engine.has_slow_port = lambda peer_id: peer_id == 1
    adverts = AdvertExchange(context, Mock(), Mock())

    def list_sources(other_chunks):
        offers = {1: encode_bitmap(0b0111), 2: other_chunks}
        adverts.set_remote_sources(
            {peer_id: Advert(((1, MANIFEST.sha256[:8], chunks),)) for peer_id, chunks in offers.items()}
        )
        return adverts.list_sources(TARGET)

    assert list_sources(encode_bitmap(0b0001)) == {1: 0b0110, 2: 0b0001}
    assert list_sources(None) == {2: ALL_CHUNKS}
