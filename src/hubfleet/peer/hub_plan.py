"""The coordinator's choice of hubs, and their replacement when they fail."""

import logging

from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import Heartbeat, HeartbeatResponse
from hubfleet.ledger.bitmap import has_bit, list_bits, make_bitmap
from hubfleet.overlay.election import select_hubs
from hubfleet.overlay.plan import PHASE_ONE_HEARTBEATS, compute_shares
from hubfleet.peer.components import PeerComponents
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.exit_probe import is_refusing_connections

logger = logging.getLogger(__name__)

MAX_EXCLUSION_COUNT = 2  # If that does not help, the cause is not one peer.


class HubPlan:
    def __init__(
        self, components: PeerComponents, liveness: LivenessTracker, previous: Heartbeat | None
    ) -> None:
        """previous is the last heartbeat of an earlier coordinator of this round, whose live hubs are kept."""
        self.start_time = get_time()
        self._components = components
        self._context = context = components.context
        self._ledger = context.ledger
        self._liveness = liveness
        self._is_successor = previous is not None
        self._excluded_peers = 0
        """The peers whose link is too slow for a hub."""
        self.faulty_peers = 0
        """The peers that are reported to have computed or read wrongly in recent rounds."""
        self._failed_hubs = 0
        """The hubs that have refused a sum, or returned a wrong one, in this ballot. They count as dead."""
        self._exclusion_count = 0
        self._has_sum_lagged = self._follows_step_down = False
        if previous and previous.is_abandoning_plan and previous.coordinator != context.peer_id:
            self._mark_excluded(previous.coordinator)
            self._follows_step_down = True
        self._lost_hubs = 1 << previous.coordinator if previous and previous.plan_id else 0
        self.hubs = self._choose_first_hubs(previous)
        self.shares = (
            previous.shares if previous and previous.plan_id else compute_shares(self.hubs, context.roster)
        )
        if previous:
            for hub in self.hubs:
                if hub != context.peer_id:
                    context.tasks.spawn(self._probe_hub(hub))

    async def _probe_hub(self, hub: int) -> None:
        """What ended the coordinator may have ended hub too. If hub answers the liveness check, it stays anyway."""
        if await is_refusing_connections(self._context.messenger, hub):
            self._lost_hubs |= 1 << hub

    def on_response(self, response: HeartbeatResponse) -> None:
        self._excluded_peers |= make_bitmap(response.slow_peers)
        self.faulty_peers |= make_bitmap(response.faulty_peers)

    def note_failed_hubs(self, hubs: list[int]) -> None:
        self._failed_hubs |= make_bitmap(hubs)

    def exclude_hub(self, hub: int, reason: str) -> bool:
        """Have hub replaced, or step down if it is this peer. Return whether hub is newly excluded."""
        if (
            self._exclusion_count >= MAX_EXCLUSION_COUNT
            or (self._follows_step_down and hub == self._context.peer_id)
            or hub not in self.hubs
            or has_bit(self._excluded_peers, hub)
        ):
            return False
        logger.warning("excluding hub %s: %s", self._ledger.roster.get_name(hub), reason)
        self._exclusion_count += 1
        self._mark_excluded(hub)
        return True

    def exclude_lagging_hub(self, lagging_hubs: list[int]) -> None:
        """If several hubs lag, at once or in turn, the cause is the coordinator's own downlink."""
        if len(lagging_hubs) == 1 and not self._has_sum_lagged:
            self._has_sum_lagged = self.exclude_hub(lagging_hubs[0], "its sum arrives too slowly")
        elif lagging_hubs and self.exclude_hub(self._context.peer_id, "the sums reach it too slowly"):
            self._components.elevator.note_slow_link()

    def _mark_excluded(self, peer_id: int) -> None:
        """A site shares one link, so the replacement comes from another site if there are enough."""
        roster = self._ledger.roster
        has_spare_site = 2 * (len(roster.by_site) - 1) > roster.hub_count
        self._excluded_peers |= make_bitmap(
            roster.by_site[roster.by_id[peer_id].site] if has_spare_site else [peer_id]
        )

    def _choose_first_hubs(self, previous: Heartbeat | None) -> list[int]:
        own_id = self._context.peer_id
        if previous and previous.plan_id and own_id in previous.hubs:
            return list(previous.hubs)
        if previous and previous.plan_id:
            return [own_id if hub == previous.coordinator else hub for hub in previous.hubs]
        live_peers = self._ledger.record.live_peers or self._ledger.roster.bitmap
        elected = [hub for hub in self._components.elevator.current.hubs if has_bit(live_peers, hub)]
        if not self._components.elevator.current.is_filtered:
            elected = [hub for hub in elected if hub in self._ledger.roster.well_connected]
        hubs = select_hubs(elected, self._ledger.roster, [own_id])
        return self._add_hubs(hubs, live_peers) if len(hubs) < self._ledger.roster.hub_count else hubs

    def _add_hubs(self, hubs: list[int], candidates: int) -> list[int]:
        election, roster = self._components.elevator.current, self._ledger.roster
        return election.extend_hubs(hubs, list_bits(candidates & roster.bitmap))

    def is_liveness_check_over(self) -> bool:
        """The peers of the last liveness check have all answered, or have had time to."""
        expected = self._ledger.record.live_peers or self._ledger.roster.bitmap
        has_expired = get_time() - self.start_time > self._context.heartbeat_interval
        return has_expired or not expected & ~self._liveness.ever_live_peers & ~self._lost_hubs

    def should_wait_for_answers(self) -> bool:
        """The first plan of a round releases the syncs of updates, which would delay the remaining promises."""
        is_early = get_time() - self.start_time < PHASE_ONE_HEARTBEATS * self._context.heartbeat_interval
        return is_early and not self._is_successor and not self.is_liveness_check_over()

    def _list_hub_candidates(self) -> int:
        """Return the bitmap of the healthy peers, without the faulty and the unfit ones if enough remain."""
        healthy = self._liveness.get_healthy(get_time()) & ~self._failed_hubs
        if 2 * (healthy & self.faulty_peers).bit_count() < healthy.bit_count():
            healthy &= ~self.faulty_peers
        # Many named peers may be one peer's false accusations, or long repaired. A quarantine is neither.
        healthy = healthy & ~self._liveness.quarantined or healthy
        fit = healthy & ~self._excluded_peers
        return fit if 2 * fit.bit_count() > len(self.hubs) else healthy

    def is_coordinator_excluded(self) -> bool:
        """The coordinator is a hub, and every model starts from its uplink, so it leaves the round to another."""
        own_id = self._context.peer_id
        if self._context.faults.own_fault_time >= self.start_time or has_bit(self._failed_hubs, own_id):
            return True
        is_excluded = has_bit(self._excluded_peers | self.faulty_peers, own_id)
        is_excluded = is_excluded and not has_bit(self._list_hub_candidates(), own_id)
        return is_excluded and self._components.elevator.current.is_filtered

    def remove_other_hubs(self) -> None:
        """The updates in the coordinator's site then need no link, which is the last way to keep promise P5."""
        self.hubs, self.shares = [self._context.peer_id], self.shares[:1]

    def replace_lost_hubs(self) -> bool:
        """Return whether the hubs changed.

        Each replacement takes the index of a lost hub, so the other hubs keep what they have received.
        """
        candidates = self._list_hub_candidates()
        healthy = candidates | 1 << self._context.peer_id
        if get_time() - self.start_time < self._context.settings.request_timeout:
            # Replacing a hub that is merely slow to answer would waste what was sent to it.
            healthy |= ~self._liveness.ever_live_peers & ~self._lost_hubs
        kept = [hub for hub in self.hubs if has_bit(healthy, hub)]
        if len(kept) < len(self.hubs) and self.is_liveness_check_over():
            replacements = self._add_hubs(kept, candidates)[len(kept) :]
            get_name, lost = self._context.roster.get_name, sorted(set(self.hubs) - set(kept))
            logger.info("replacing hubs %s by %s", [*map(get_name, lost)], [*map(get_name, replacements)])
            self.hubs = [
                hub if hub in kept else replacements.pop() for hub in self.hubs if hub in kept or replacements
            ]
            self.shares = self.shares[: len(self.hubs)]
            return True
        return False
