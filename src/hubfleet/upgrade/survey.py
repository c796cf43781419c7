"""Collects every box's releases by a flood and a convergecast, so that the asking peer dials nobody."""

import asyncio
import itertools
import math

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.convergecast import Convergecast
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, Message
from hubfleet.upgrade.switch import Installation

MAX_KNOWN_FLOOD_COUNT = 256
MAX_TEXT_LENGTH = 200
RESPONSE_DELAY_HEARTBEATS = 0.01
UNFINISHED_ERROR = "its check is unfinished, so any staged release is from the previous one"


class ReleaseReport(msgspec.Struct, frozen=True):
    release: str | None = None
    staged_releases: tuple[str, ...] = ()
    staging_error: str | None = None
    """Why an installed release is not staged."""
    trainer_version: str | None = None
    is_voter: bool = False


class GetReleases(Message, frozen=True):
    flood_id: tuple[int, int]
    """The id of the survey, and the index of this flood."""
    reported: bytes
    """Bitmap of the peers whose reports have arrived."""


class Releases(Message, frozen=True):
    flood_id: tuple[int, int]
    reports: dict[PeerId, ReleaseReport]
    running: dict[PeerId, ReleaseReport]
    """A provisional report of each peer whose check is unfinished, or whose wire version may prevent a link."""


def _merge_responses(first: Releases, second: Releases) -> Releases:
    return Releases(first.flood_id, first.reports | second.reports, first.running | second.running)


class ReleaseSurvey:
    def __init__(self, peer: Peer, installation: Installation) -> None:
        self._peer = peer
        self._context = context = peer.components.context
        self._installation = installation
        self._floods: dict[tuple[int, int], Convergecast[Releases]] = {}
        self._check: asyncio.Task[None] | None = None
        self._errors: dict[str, str | None] = {}
        """By release, from the latest finished check."""
        self._responses: dict[int, Releases] = {}
        """The merged responses to each survey that this peer runs."""
        self._received = Signal()
        context.messenger.subscribe(GetReleases, self._on_request)
        context.messenger.subscribe(Releases, self._on_response)

    async def collect_reports(self, timeout: float = math.inf) -> dict[int, ReleaseReport]:
        """Flood once per heartbeat, until every peer that is known to run has reported, or for timeout seconds."""
        context, survey_id = self._context, self._context.rng.getrandbits(63)
        deadline = get_time() + timeout
        self._responses[survey_id] = Releases((survey_id, 0), {}, {})

        def get_missing_peers() -> int:
            return context.roster.bitmap & ~make_bitmap(self._responses[survey_id].reports)

        try:
            for index in itertools.count():
                earlier, reported = self._responses[survey_id], context.roster.bitmap ^ get_missing_peers()
                self._on_request(None, GetReleases((survey_id, index), encode_bitmap(reported)))
                await self._received.wait_until(lambda: not get_missing_peers(), context.heartbeat_interval)
                merged = self._responses[survey_id]
                expected_peers = context.ledger.expected_peers | make_bitmap(merged.running)
                if merged is earlier or get_time() > deadline or not get_missing_peers() & expected_peers:
                    break
        finally:
            del self._responses[survey_id]
        return merged.running | merged.reports

    def _on_request(self, parent: Channel | None, request: GetReleases) -> None:
        if request.flood_id in self._floods:
            return
        is_new_survey = all(survey_id != request.flood_id[0] for survey_id, _ in self._floods)
        if self._check is None or (is_new_survey and self._check.done()):
            self._check = self._context.tasks.spawn(self._check_releases())
        convergecast = self._floods[request.flood_id] = Convergecast(_merge_responses, self._add_response)
        convergecast.parent = parent
        if len(self._floods) > MAX_KNOWN_FLOOD_COUNT:
            del self._floods[next(iter(self._floods))]
        self._peer.components.links.broadcast(request, skipped=parent)
        if not has_bit(decode_bitmap(request.reported), self._context.peer_id):
            self._context.tasks.spawn(self._send_report(request.flood_id, self._check))

    async def _check_releases(self) -> None:
        releases = await self._installation.list_releases()
        self._errors = {str(release): await self._installation.check_release(release) for release in releases}

    async def _send_report(self, flood_id: tuple[int, int], check: asyncio.Task[None]) -> None:
        is_finished, _ = await asyncio.wait([check], timeout=self._context.heartbeat_interval / 4)
        peer, reports = self._peer, dict[PeerId, ReleaseReport]()
        outdated = peer.get_outdated_peers().items()
        running = {key: ReleaseReport(release, (), "it is not upgraded") for key, release in outdated}
        errors = "; ".join(f"{release}: {error}" for release, error in self._errors.items() if error)
        (reports if is_finished else running)[self._context.peer_id] = ReleaseReport(
            peer.release,
            tuple(release for release, error in self._errors.items() if not error),
            (errors[:MAX_TEXT_LENGTH] or None) if is_finished else UNFINISHED_ERROR,
            peer.trainer_version and peer.trainer_version[:MAX_TEXT_LENGTH],
            peer.components.catch_up.is_voter,
        )
        self._on_response(None, Releases(flood_id, reports, running))

    def _on_response(self, channel: Channel | None, response: Releases) -> None:
        if convergecast := self._floods.get(response.flood_id):
            convergecast.add(response, RESPONSE_DELAY_HEARTBEATS * self._context.heartbeat_interval)

    def _add_response(self, response: Releases) -> None:
        if merged := self._responses.get(survey_id := response.flood_id[0]):
            self._responses[survey_id] = _merge_responses(merged, response)
            self._received.notify()
