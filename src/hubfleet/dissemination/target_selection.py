"""Chooses the model or the delta that this peer downloads next, so that its site imports one at a time."""

import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.dissemination.chunk_server import ChunkServer
from hubfleet.dissemination.delta_path import DeltaPaths
from hubfleet.dissemination.download import MAX_CHUNK_SECONDS, Download
from hubfleet.dissemination.target import Target
from hubfleet.ledger.record import EncodedRecord
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time
from hubfleet.store.files import ModelKey
from hubfleet.store.round_store import RoundStore

IN_FLIGHT_CHUNK_COUNT = 2
"""They cannot be withdrawn, so they count as imported."""


class TargetSelector:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        store: RoundStore,
        server: ChunkServer,
        paths: DeltaPaths,
        has_local_copy: Callable[[Target], bool],
    ) -> None:
        self.stalled_sources: set[int] = set()
        """Those of the download that has just failed. A neighbour with a hung disk still advertises its models."""
        self._context = context
        self._links = links
        self._store = store
        self._server = server
        self._adverts = server.adverts
        self._paths = paths
        self._has_local_copy = has_local_copy
        self._abandoned_chunks: dict[ModelKey, int] = {}
        """Two peers must not keep returning to each other's parts of a model that no source has any longer."""
        self._cut_off_time = get_time()
        self._busy_time = math.inf
        """Since when this peer has had a target without a break."""
        self._discarded_bytes: dict[ModelKey, float] = {}
        """What the site had imported of the downloads that this peer has restarted since then."""

    def abandon_download(self, download: Download) -> None:
        """The buffer of a superseded one is dropped. Its late chunks would look like an import that goes on."""
        self._abandon_chunks(download.target.key, download.buffer.chunks)
        if download.target.key in self._discarded_bytes and not download.buffer.is_complete:
            self._server.buffers.pop(download.target.key, None)

    def _abandon_chunks(self, key: ModelKey, chunks: int) -> None:
        known = self._abandoned_chunks | {key: chunks | self._abandoned_chunks.get(key, 0)}
        self._abandoned_chunks = {
            key: item for key, item in known.items() if key[0] > self._server.held_round
        }

    def choose_target(
        self, download: Download | None, candidate: Target | None, records: list[EncodedRecord]
    ) -> Target | None:
        """Finish the download in progress, so that a slow peer gets anywhere at all; else take the newest.

        A superseded import is abandoned only in the first round_period of the wait, so rounds cannot starve it.
        records has the proposal, if any, and then the latest commit.
        """
        if download:
            self._check_progress(download)
            wait_seconds = get_time() - max(self._busy_time, self._cut_off_time)
            if wait_seconds < self._context.settings.round_period and self._is_superseded(download.target):
                self._discarded_bytes[download.target.key] = self._count_imported_bytes(download.target)
                self._abandon_chunks(download.target.key, self._server.get_site_chunks(download.target))
                download = None
        target = self._find_target(download, candidate, records)
        self._busy_time = min(self._busy_time, get_time()) if target else math.inf
        if target is None or not self._links.has_quorum_contact():
            self._discarded_bytes = {}
        return target

    def _find_target(
        self, download: Download | None, candidate: Target | None, records: list[EncodedRecord]
    ) -> Target | None:
        if shared := self._find_site_target(download):
            return shared
        targets = [candidate] if candidate else []
        targets += [target for record in records for target in self._list_record_targets(record)]
        if download and not self._has_cheaper_path(download.target, records[-1]):
            current = next((item for item in targets if item.key == download.target.key), None)
            # After an outage, an outdated model would double the time to the latest one (promise P4).
            committed = None if download.was_cut_off else self._find_committed(download.target)
            if committed and download.is_receiving(
                [*self._links.get_peer_ids(), *self._adverts.remote_sources]
            ):
                return committed
            if download.buffer.chunks and (resumed := committed or current):
                targets.insert(0, resumed)
        for target in targets:
            chunks = self._server.get_chunks(target)
            missing = target.manifest.nonempty_chunks & ~chunks
            if not missing or self._has_local_copy(target):
                return target
            sources = self._adverts.list_sources(target)
            # Neighbours with the same chunks may be about to get more, but may also all wait for each other.
            is_advancing = download and chunks and not download.policy.is_starved(get_time())
            if download and target.round < self._context.ledger.round and download.last_source not in sources:
                is_advancing = False  # Its supplier has turned to a newer round.
            if any(sources.values()) and (is_advancing or any(item & missing for item in sources.values())):
                return target
        # While the path is pending, ending a download of the site's import would only start it again.
        return targets[0] if targets else self._find_site_target(None)

    def _check_progress(self, download: Download) -> None:
        """A path ends at a part that no source delivers. The whole model has more sources."""
        target, now = download.target, get_time()
        if not self._links.has_quorum_contact():
            self._cut_off_time = now
        if target.is_site_only:
            has_failed = download.get_idle_seconds() > self._context.settings.request_timeout
        else:
            is_old_delta = target.parent is not None and target.round < self._context.ledger.round
            has_failed = (
                is_old_delta
                and min(download.get_idle_seconds(), now - self._cut_off_time) > MAX_CHUNK_SECONDS
            )
        if has_failed and not download.buffer.is_complete:
            self._paths.failed_keys.add(target.key)
            self.stalled_sources = set(self._adverts.list_sources(target))

    def _count_imported_bytes(self, target: Target) -> float:
        in_flight_bytes = IN_FLIGHT_CHUNK_COUNT * target.manifest.chunk_size
        missing_bytes = max(0, self._paths.measure_cost(target).imported_bytes - in_flight_bytes)
        return target.manifest.encoded_size - missing_bytes

    def _is_superseded(self, target: Target) -> bool:
        """Return whether the site lacks a committed round for less time if it abandons target for the latest one.

        To finish, the later rounds wait for the rest of target and for their own bytes. To restart, the round of
        target waits for the bytes so far and for the latest model. Every peer of the site sees the same bytes.
        The bytes of earlier restarts count too, since the commits of changes can cause one restart after another.
        """
        context, record = self._context, self._context.ledger.record
        if target.round >= record.round or not (targets := self._list_record_targets(record)):
            return False
        if targets[0].key == target.key or not any(map(self._adverts.list_sources, targets)):
            return False
        path = self._paths.find_path(record)
        restart_bytes = (path.cost if path else self._paths.measure_cost(targets[0])).imported_bytes
        if restart_bytes > context.settings.round_period * context.member.downlink_bytes_per_second:
            return False  # The next commit would supersede that download too.
        imported_bytes = self._count_imported_bytes(target)
        missing_bytes = target.manifest.encoded_size - imported_bytes
        later_bytes = self._paths.count_later_bytes(target.round, record)
        discarded_bytes = sum(count for key, count in self._discarded_bytes.items() if key != target.key)
        return discarded_bytes + imported_bytes + restart_bytes < missing_bytes + later_bytes

    def _has_cheaper_path(self, target: Target, record: EncodedRecord) -> bool:
        """Return whether a neighbour offers deltas that are smaller than the rest of the whole model target."""
        if (
            target.parent
            or target.is_site_only
            or self._store.has_model(record.round, record.body.model.sha256)
        ):
            return False
        path = self._paths.find_path(record)
        is_offered = path is not None and bool(self._adverts.list_sources(path.first_target))
        return bool(path and is_offered and path.cost < self._paths.measure_cost(target))

    def _list_record_targets(self, record: EncodedRecord) -> list[Target]:
        """Return the ways to the model of record, unless it is stored: the start of a path before the whole model."""
        if self._store.has_model(record.round, record.body.model.sha256):
            return []
        model, path = Target.from_record(record), self._paths.find_path(record)
        if path:
            return [path.first_target, model]
        return [] if self._paths.is_first_request_pending and not self._server.get_chunks(model) else [model]

    def _find_site_target(self, download: Download | None) -> Target | None:
        """Return the import in this site that is nearest to its end, unless this peer already has chunks of it.

        Peers that lag become free at different times. If each took the newest round, all would share one link.
        """
        own = download.target if download and download.buffer.chunks else None
        ranks: dict[ModelKey, tuple[int, int]] = {}
        targets = [] if own is None else [own]
        for round_number in sorted(self._adverts.list_site_downloads(self._store.find_cached_commit)):
            if commit := self._store.find_cached_commit(round_number):
                for target in (
                    self._list_record_targets(commit.record) if round_number > self._server.held_round else ()
                ):
                    if self._server.get_site_chunks(target) & ~self._abandoned_chunks.get(target.key, 0):
                        targets.append(target)
        if len(targets) == (own is not None):  # The usual case, which each advert reaches.
            return None
        for target in targets:
            chunks = self._server.get_site_chunks(target)
            missing_bytes = target.count_missing_bytes(chunks)
            # What the site already has can wait for the end of this peer's import.
            if chunks and (missing_bytes or own is None or target.key == own.key):
                ranks[target.key] = missing_bytes, -target.round
        best = min(
            (item for item in targets if item.key in ranks),
            key=lambda item: (ranks[item.key], not item.is_site_only),
            default=None,
        )
        return None if best is own else best

    def _find_committed(self, target: Target) -> Target | None:
        """Return target with its record, if that is committed and its model is newer than any on this disk."""
        commit = self._store.find_cached_commit(target.round)
        if commit is None or commit.round <= self._server.held_round or target.is_site_only:
            return None
        return next(
            (item for item in self._list_record_targets(commit.record) if item.key == target.key), None
        )
