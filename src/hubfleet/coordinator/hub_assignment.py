"""The hubs of one ballot, and the peers that it excludes. No I/O: time is an argument."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from typing import TypeAlias

from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import Heartbeat
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, make_bitmap
from hubfleet.transport.progress import Progress

logger = logging.getLogger(__name__)

REPORTING_SHARE = 0.25  # Of the sites. Those with slow uplinks report late.
MEASUREMENT_SHARE = 0.2  # Of the time that replacing a hub takes, for measuring the rate of its export.

ExtendHubs: TypeAlias = Callable[[list[int], int], list[int]]
"""Returns the given hubs, followed by the election's best peers of a bitmap, up to the hub count."""


class HubAssignment:
    def __init__(
        self,
        timing: RoundTiming,
        coordinator: int,
        liveness: LivenessTracker,
        previous: Heartbeat | None,
        extend_hubs: ExtendHubs,
        now: float,
    ) -> None:
        """previous is the last heartbeat of an earlier ballot of this round, whose live hubs are kept."""
        self.slow_peers = decode_bitmap(previous.slow_peers) if previous else 0
        """The peers whose shard needed a backup in this round, and those that share their link."""
        self.faulty_peers = 0
        """The peers that are reported to have computed or read wrongly in recent rounds."""
        self.failed_peers = 0
        """The peers that have not provided a sum in this ballot."""
        # The first ballot's hubs were elected with a round of lead time, and the sites are already dialling them.
        if previous and not previous.plan_id:
            is_lost = previous.coordinator != coordinator and not previous.is_stepping_down
            previous = previous if is_lost and previous.ballot[0] == 1 else None
        self.unreachable_peers = 1 << previous.coordinator if previous else 0
        """The peers that count as dead until they respond."""
        self.excluded_peers = 0
        """See Plan.excluded_peers."""
        self._replaced_hubs = 0
        """They do not return in this ballot, since each replacement postpones the close."""
        self._reporting_sites: defaultdict[int, set[str]] = defaultdict(set)
        """For each hub, the sites that have reported it as slow, and have not submitted a batch since."""
        self._starved_hubs = 0
        self._timing = timing
        self._roster = timing.ledger.roster
        self._settings = timing.settings
        self._expected_peers = timing.ledger.expected_peers
        self._coordinator = coordinator
        self._liveness = liveness
        self._extend_hubs = extend_hubs
        self._start_time = now
        if previous:
            replaced = None if coordinator in previous.hubs else previous.coordinator
            self.hubs = [coordinator if hub == replaced else hub for hub in previous.hubs]
            self.excluded_peers = (
                decode_bitmap(previous.excluded_peers) | self.unreachable_peers
            ) & ~make_bitmap(self.hubs)
        else:
            self.hubs = extend_hubs([coordinator], self._expected_peers & ~self.slow_peers)

    @cached_property
    def _site_bitmaps(self) -> list[int]:
        return [make_bitmap(peer_ids) for peer_ids in self._roster.by_site.values()]

    @property
    def backup_count(self) -> int:
        return self.slow_peers and sum(bool(peers & self.slow_peers) for peers in self._site_bitmaps)

    def get_site_peers(self, peer_id: int) -> int:
        """Return the bitmap of the peers that share the link of peer_id, if enough other sites can have hubs."""
        roster = self._roster
        has_spare_site = 2 * (len(roster.dialable_sites) - 1) > roster.hub_count
        return make_bitmap(roster.by_site[roster.by_id[peer_id].site] if has_spare_site else [peer_id])

    def mark_slow(self, peer_id: int) -> None:
        self.slow_peers |= self.get_site_peers(peer_id)

    def add_slow_report(self, sender: int, hub: int, site_count: int, now: float) -> None:
        """Mark hub as slow once enough sites have reported it, unless its replacement has a much slower link."""
        if sender not in self._roster.by_id or hub not in self.hubs or has_bit(self.slow_peers, hub):
            return
        if not (
            has_bit(self._expected_peers, sender) and self._roster.is_quorum(self._liveness.checked_peers)
        ):
            return  # A partition has delayed the upload: the sender was cut off, or this peer may be.
        self._reporting_sites[hub].add(self._roster.by_id[sender].site)
        if len(self._reporting_sites[hub]) < max(2, REPORTING_SHARE * site_count):
            return
        if self._has_fast_replacement(self.get_site_peers(hub) | self.slow_peers, now):
            logger.warning("hub %s needs a backup, since it receives too slowly", self._roster.get_name(hub))
            self.mark_slow(hub)

    def clear_slow_reports(self, peer_ids: Iterable[int]) -> None:
        """Call when a batch of peer_ids is accepted. A replacement would only make their site send a shard again."""
        members = self._roster.by_id
        sites = {members[peer_id].site for peer_id in peer_ids if peer_id in members}
        for reporting_sites in self._reporting_sites.values():
            reporting_sites.difference_update(sites)

    def add_starved_hub(self, hub: int, now: float) -> None:
        """A ballot replaces at most hub_count such hubs, since every candidate may be starved."""
        is_allowed = self._starved_hubs.bit_count() < self._roster.hub_count
        if is_allowed and not has_bit(self.failed_peers, hub) and self._has_fast_replacement(1 << hub, now):
            logger.warning("hub %s needs a backup, since it gets no CPU time", self._roster.get_name(hub))
            self._starved_hubs |= 1 << hub
            self.failed_peers |= 1 << hub

    def _has_fast_replacement(self, peers: int, now: float) -> bool:
        estimate_seconds, hubs = self._timing.estimate_replacement_seconds, self.replace_hubs(peers, now)
        return bool(hubs) and estimate_seconds(hubs) <= 2 * estimate_seconds(self.hubs)

    def list_stragglers(
        self, progress: Mapping[int, Progress], estimated_seconds: float, now: float
    ) -> list[int]:
        """Apply the progress rule to the slowest hub, and to the next ones if a hub has finished.

        Each backup doubles the allowance of the later ones.
        """
        remaining = sorted((item.estimate_remaining_seconds(now), hub) for hub, item in progress.items())
        stragglers, replaced, factor = [], 0, 2**self.backup_count
        for _, hub in reversed(remaining):
            if has_bit(self.slow_peers, hub) or not progress[hub].needs_backup(now, estimated_seconds, 0.0):
                break
            replaced |= self.get_site_peers(hub)
            hubs = self.replace_hubs(replaced, now) or self.hubs
            # If every link has become slow, a replacement is no faster than the fastest hub.
            seconds = self._timing.estimate_shard_seconds(hubs) + min(
                2 * remaining[0][0], self._timing.get_spare_seconds(now) / 2
            )
            seconds += self._timing.estimate_resend_seconds(hubs, 1 / len(hubs))
            if not progress[hub].needs_backup(now, factor * estimated_seconds, factor * seconds):
                break
            stragglers.append(hub)
            if remaining[0][0]:
                break
        return stragglers

    def estimate_export_window(self, hub: int, now: float) -> float:
        """Readers finish their chunks in bursts, so a short window overestimates the rest of a slow export."""
        hubs = self.replace_hubs(self.get_site_peers(hub) if hub in self.hubs else 0, now) or self.hubs
        seconds = MEASUREMENT_SHARE * self._timing.estimate_replacement_seconds(hubs)
        return max(self._settings.progress_window, seconds)

    def is_liveness_check_over(self, now: float) -> bool:
        """Return whether the live peers of the last record have all responded, or have had time to."""
        has_expired = now - self._start_time > self._settings.heartbeat_interval
        return (
            has_expired
            or not self._expected_peers & ~self._liveness.ever_live_peers & ~self.unreachable_peers
        )

    def get_candidates(self, now: float) -> int:
        """Return the bitmap of the peers that can become hubs."""
        healthy = self._liveness.get_healthy(now) & self._roster.bitmap
        if 2 * (healthy & self.faulty_peers).bit_count() < healthy.bit_count():
            healthy &= ~self.faulty_peers
        # Many named peers may be one peer's false accusations, or long repaired. A quarantine is neither.
        return healthy & ~self._liveness.quarantined & ~self.failed_peers & ~self.slow_peers

    def find_unusable(self, peers: int, now: float) -> int:
        """Return the bitmap of those of peers that must hold no chunks."""
        usable = self.get_candidates(now)
        # A quarantined coordinator does not always step down, and may have no space for chunks.
        has_replacement = usable & ~self._replaced_hubs
        if not (has_replacement and has_bit(self._liveness.quarantined, self._coordinator)):
            usable |= 1 << self._coordinator
        if now - self._start_time < self._settings.request_timeout:
            # Replacing a hub that is merely slow to respond would waste what was sent to it.
            usable |= ~self._liveness.ever_live_peers & ~self.unreachable_peers & ~self.slow_peers
        # A coordinator that hears no quorum is more likely to be cut off itself.
        has_verdict = self.is_liveness_check_over(now) and self._roster.is_quorum(
            self._liveness.get_live_peers(now)
        )
        return peers & ~usable if has_verdict else 0

    def replace_hubs(self, peers: int, now: float) -> list[int]:
        """Return the hubs without peers. A replacement takes the same index, so the others keep their shards."""
        kept = [hub for hub in self.hubs if not has_bit(peers, hub)]
        if len(kept) == len(self.hubs):
            return kept
        candidates = self.get_candidates(now) & ~peers & ~self._replaced_hubs
        added = self._extend_hubs(kept, candidates)[len(kept) :]
        return [hub if hub in kept else added.pop(0) for hub in self.hubs if hub in kept or added]

    def _describe_loss(self, hub: int, now: float) -> str:
        causes = {
            "silent": ~self._liveness.get_live_peers(now),
            "slow": self.slow_peers,
            "failed": self.failed_peers | self.faulty_peers,
        }
        cause = next((name for name, peers in causes.items() if has_bit(peers, hub)), "unhealthy")
        return f"{self._roster.get_name(hub)} ({cause})"

    def exclude_peers(self, peers: int, now: float) -> None:
        self._replaced_hubs |= peers & make_bitmap(self.hubs)
        previous, self.hubs = self.hubs, self.replace_hubs(peers, now) or [self._coordinator]
        if lost := [self._describe_loss(hub, now) for hub in previous if hub not in self.hubs]:
            added = [self._roster.get_name(hub) for hub in self.hubs if hub not in previous]
            logger.info("replacing hubs %s by %s", lost, added)
        peers |= self.unreachable_peers & ~self._liveness.get_live_peers(now)
        # An upload in progress may have a former hub among slow_peers as its shard owner.
        self.excluded_peers = (self.excluded_peers | peers | self.slow_peers) & ~make_bitmap(self.hubs)
