"""Shares a site's downlink between the rounds and the import of a pinned or a staged model.

The two have different importers, so no peer's flow control sees both. The rounds go first (promise P4). If they leave
no idle time, the other import still gets a share.
"""

from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.download import Download
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.pacer import TARGET_DELAY

MAX_PAUSE_SECONDS = 60.0
"""The time of a catch-up under promise P4. Each second of an idle link restores one second of it."""
BURST_INTERVAL_FACTOR = 8
"""After MAX_PAUSE_SECONDS, a burst of two requests follows a pause of this many, which is a fifth of the link."""


class BackgroundImport:
    def __init__(
        self, context: PeerContext, links: Links, disseminator: ModelDisseminator, download: Download
    ) -> None:
        self.download = download
        self._context = context
        self._links = links
        self._disseminator = disseminator
        self._pause_budget_seconds = MAX_PAUSE_SECONDS
        self._update_time = self._chunk_time = get_time()
        self._chunks = download.buffer.chunks

    def request_chunks(self, sources: dict[int, int]) -> None:
        """sources maps peers to bitmaps of their chunks. Call this several times in each heartbeat."""
        download, engine, now = self.download, self._context.transfer_engine, get_time()
        elapsed_seconds, self._update_time = now - self._update_time, now
        if is_paused := self._update_pause(elapsed_seconds, now):
            download.exclude_pause(elapsed_seconds)
        missing = download.buffer.all_chunks & ~download.buffer.chunks
        local, remote = download.policy.split_sources(sources, missing, (), now)
        download.request_chunks(local, engine.lan_downlink)
        if not is_paused:
            download.request_chunks(remote, engine.wan_downlink)

    def _update_pause(self, elapsed_seconds: float, now: float) -> bool:
        """Return whether the link is left to the rounds. Chunks from the LAN count too, which aligns the site."""
        buffer, is_link_needed = self.download.buffer, self._disseminator.needs_downlink
        if buffer.chunks != self._chunks:
            self._chunks, self._chunk_time = buffer.chunks, now
        budget_seconds = self._pause_budget_seconds + (
            -elapsed_seconds if is_link_needed else elapsed_seconds
        )
        self._pause_budget_seconds = min(MAX_PAUSE_SECONDS, max(0.0, budget_seconds))
        if not self._links.has_quorum_contact():  # The time of a catch-up counts from the reconnection.
            self._pause_budget_seconds = MAX_PAUSE_SECONDS
        elif is_link_needed and budget_seconds > 0:
            return True
        chunk_seconds = buffer.manifest.chunk_size / self._context.member.downlink_bytes_per_second
        interval = BURST_INTERVAL_FACTOR * max(chunk_seconds, TARGET_DELAY)
        return is_link_needed and now - self._chunk_time < interval
