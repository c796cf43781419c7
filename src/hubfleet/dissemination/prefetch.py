"""Imports the next small deltas of a catch-up ahead of their turn, so that a path costs bytes and not round trips."""

from collections.abc import Callable, Collection, Iterable

from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import AdvertExchange
from hubfleet.dissemination.delta_path import DeltaPaths
from hubfleet.dissemination.download import Download
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.store.files import ModelKey

MAX_PREFETCH_COUNT = 16
"""The longest path then takes 8 times the round trips of one delta."""
PREFETCH_WINDOW_COUNT = 2
"""The prefetched deltas fit in this many windows of the flow control. A larger delta fills the link by itself."""


class DeltaPrefetcher:
    def __init__(
        self,
        context: PeerContext,
        adverts: AdvertExchange,
        paths: DeltaPaths,
        create_download: Callable[[Target, ModelBuffer], Download],
    ) -> None:
        self.downloads: dict[ModelKey, Download] = {}
        self._context = context
        self._adverts = adverts
        self._paths = paths
        self._create_download = create_download

    def take_download(self, target: Target) -> Download | None:
        """Return the download of target, with its requests in flight, if it has begun."""
        if download := self.downloads.pop(target.key, None):
            download.exclude_pause(download.get_idle_seconds())
        return download

    def retain_targets(self, targets: Iterable[Target]) -> None:
        keys = {target.key for target in targets}
        self.downloads = {key: download for key, download in self.downloads.items() if key in keys}

    def request_chunks(self, current: Target, sources: Collection[int]) -> None:
        """Request the deltas after current. sources are the peers of other sites from which this peer imports it."""
        context, pacer = self._context, self._context.transfer_engine.wan_downlink
        is_step = current.parent is not None and current.round < context.ledger.round
        path = (
            self._paths.find_path(context.ledger.record) if is_step and (sources or self.downloads) else None
        )
        later_targets = path.targets[1:] if path and path.first_target.key == current.key else ()
        targets = [target for target in later_targets if target.manifest.encoded_size][:MAX_PREFETCH_COUNT]
        self.retain_targets(targets)
        free_bytes = PREFETCH_WINDOW_COUNT * pacer.window_bytes
        for target in targets if sources else ():
            if (free_bytes := free_bytes - target.manifest.encoded_size) < 0:
                return
            offers = self._adverts.list_sources(target)
            if any(map(context.is_in_site, offers)):
                continue
            if (download := self.downloads.get(target.key)) is None:
                buffer = ModelBuffer(target.manifest, is_delta=True)
                download = self.downloads[target.key] = self._create_download(target, buffer)
            download.request_chunks({item: offers[item] for item in offers if item in sources}, pacer)
