"""Handles a neighbour whose records differ from this peer's, and gossips the fork (rule S11).

The link is retired first, so that no quorum read, heartbeat or vote crosses it. Two peers of one epoch store the
fork and gossip it. Of two epochs, the peer of the lower one is suspended, and rejoins.
"""

import asyncio
import logging
from collections.abc import Iterable
from typing import Annotated

import msgspec

from hubfleet.components import PeerComponents
from hubfleet.dissemination.ledger_transfer import is_sender_enrolled
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from hubfleet.ledger.fork import MAX_BRANCH_COUNT, Branch, Branches, merge_branches
from hubfleet.recovery.branch_comparison import BranchComparison, Divergence
from hubfleet.recovery.participant import RecoveryParticipant
from hubfleet.runtime.tasks import Debouncer
from hubfleet.runtime.text import format_list
from hubfleet.transport.admission import Denied
from hubfleet.transport.channel import Channel, Message
from hubfleet.views import BranchView, ForkView

logger = logging.getLogger(__name__)

GOSSIP_DELAY_HEARTBEATS = 0.1


class CompareBranches(Message, frozen=True):
    """The sender has found that the records of the two peers differ. The receiver checks that for itself."""


class KnownBranches(Message, frozen=True):
    """With empty branches, the message requests the receiver's branches."""

    timeline_id: bytes
    branches: Annotated[Branches, msgspec.Meta(max_length=MAX_BRANCH_COUNT)]


class ForkMonitor:
    def __init__(
        self,
        components: PeerComponents,
        comparison: BranchComparison,
        recovery_participant: RecoveryParticipant,
    ) -> None:
        self._components = components
        self._context = context = components.context
        self._comparison = comparison
        self._recovery_participant = recovery_participant
        self._compared_channels: set[Channel] = set()
        self._gossip_timer = Debouncer(lambda: components.links.broadcast(self._build_gossip()))
        self._timeline_id = context.ledger.timeline_id
        components.records.conflict_callbacks.append(self._start_comparison)
        self._verified_channels: set[Channel] = set()
        """The channels of unknown peers that the signed changes of another branch enrol."""
        components.records.transfer.compare_unknown_peer = self._compare_unknown_peer
        context.messenger.accepts_unknown_sender = lambda channel, type_name: (
            type_name == KnownBranches.__name__ and channel in self._verified_channels
        )
        components.links.up_callbacks.append(self._send_branches)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        context.messenger.subscribe(CompareBranches, lambda channel, _: self._start_comparison(channel, True))
        context.messenger.subscribe(KnownBranches, self._on_known_branches)
        context.messenger.admission.get_removal_branch = self._encode_removal_branch
        context.messenger.admission.denial_callbacks.append(self._on_denied)

    def get_view(self) -> ForkView | None:
        context = self._context
        if not context.branches or context.installed_epoch > context.ledger.epoch:
            return None
        views = [
            BranchView(
                branch.round,
                branch.record_hash.hex(),
                self._list_names(branch),
                branch.has_quorum,
                branch.contains(context.ledger),
            )
            for branch in context.branches
        ]
        first_round = min(branch.first_round for branch in context.branches)
        is_stopped = context.is_stopped_by_fork
        return ForkView(first_round, views, is_stopped, _describe_fork(first_round, views, is_stopped))

    def _list_names(self, branch: Branch) -> list[str]:
        ledger = self._context.ledger
        return sorted(
            f"#{peer_id}" if branch.is_other_box(peer_id, ledger) else ledger.roster.get_name(peer_id)
            for peer_id in list_bits(decode_bitmap(branch.peers))
        )

    def _start_comparison(self, channel: Channel, is_requested: bool = False) -> None:
        if channel not in self._compared_channels:
            self._compared_channels.add(channel)
            self._components.links.retire(channel)
            self._context.tasks.spawn(self._compare_branches(channel, is_requested))

    async def _compare_branches(self, channel: Channel, is_requested: bool) -> None:
        try:
            divergence = await self._comparison.find_divergence(channel)
        except (OSError, ValueError) as error:
            logger.debug("cannot compare records with peer %d: %s", channel.peer_id, error)
            divergence = None
        finally:
            self._compared_channels.remove(channel)
        if divergence and not is_requested:
            channel.send(CompareBranches())
        else:
            channel.close()
        if divergence:
            await self._handle_divergence(divergence)

    async def _compare_unknown_peer(self, channel: Channel) -> None:
        """Exchange the gossip with a peer that only another branch has enrolled. Raises OSError.

        That peer is served nothing, so it cannot compare the records itself.
        """
        context = self._context
        try:
            if not (divergence := await self._comparison.find_divergence(channel)):
                return
            other = await self._components.records.transfer.fetch_whole_ledger(channel)
        except (ValueError, RecursionError) as error:
            logger.debug("cannot compare records with peer %d: %s", channel.peer_id, error)
            return
        if not is_sender_enrolled(channel, other) or other.epoch != divergence.other_epoch:
            return
        await self._handle_divergence(divergence)
        if context.is_suspended or other.epoch != context.ledger.epoch:
            return
        self._verified_channels.add(channel)
        try:
            self._send_branches(channel)
            channel.send(KnownBranches(context.ledger.timeline_id, ()))
            await asyncio.sleep(context.settings.request_timeout)  # The caller then closes channel.
        finally:
            self._verified_channels.remove(channel)

    async def _handle_divergence(self, divergence: Divergence) -> None:
        context, ledger = self._context, self._context.ledger
        if context.is_suspended:
            if divergence.other_epoch == context.installed_epoch == context.required_epoch:
                await self._recovery_participant.abandon_rounds(divergence.first_unproven_round)
        elif divergence.other_epoch == ledger.epoch and not divergence.is_other_suspended:
            self._add_branches((divergence.own_branch, divergence.other_branch))
            if divergence.other_branch.round > ledger.round and not self._components.catch_up.has_read_quorum:
                # The other peer's ancestry starts after this round, so it may have answered the quorum read.
                self._components.catch_up.quorum_read.ask_again()

    def _add_branches(self, branches: Iterable[Branch]) -> None:
        context, known = self._context, self._context.branches
        merged = merge_branches((*known, *branches), context.ledger, context.peer_id)
        if merged != known:
            context.branches = merged
            if not known:
                logger.error(
                    "the history has forked in round %d; see `hubfleet status`", merged[0].first_round
                )
            self._components.state.request_save()
            self._components.state.changed.notify()
            self._gossip_timer.schedule(GOSSIP_DELAY_HEARTBEATS * context.heartbeat_interval)

    def _build_gossip(self) -> KnownBranches:
        return KnownBranches(self._context.ledger.timeline_id, self._context.branches)

    def _send_branches(self, channel: Channel) -> None:
        if self._context.branches:
            channel.send(self._build_gossip())

    def _on_known_branches(self, channel: Channel, message: KnownBranches) -> None:
        """A recovery settles every fork of the timeline before it."""
        if message.timeline_id == self._context.ledger.timeline_id:
            self._add_branches(message.branches)
            if not message.branches:
                self._send_branches(channel)

    def _on_ledger_changed(self) -> None:
        if self._timeline_id != self._context.ledger.timeline_id:
            self._timeline_id = self._context.ledger.timeline_id
            self._gossip_timer.schedule(0.0)  # Gossip of this timeline was ignored until now.
        self._add_branches(())

    def _encode_removal_branch(self, peer_id: int) -> bytes:
        """Return Denied.branch, which identifies the record that removed peer_id: that peer can request nothing."""
        context, ledger = self._context, self._context.ledger
        last_round = ledger.roster.find_removal_round(peer_id)
        branch = Branch.from_ledger(ledger, last_round, context.peer_id) if last_round else None
        if branch is None or context.is_suspended:
            return b""
        return msgspec.msgpack.encode(KnownBranches(ledger.timeline_id, (branch,)))

    def _on_denied(self, denied: Denied) -> None:
        """The removal was committed by a quorum of the other branch, so this peer's branch must stop."""
        context, ledger = self._context, self._context.ledger
        if not denied.branch:
            return
        try:
            message = msgspec.msgpack.decode(denied.branch, type=KnownBranches)
        except (ValueError, msgspec.DecodeError) as error:
            logger.debug("ignoring the invalid branch of a removal: %s", error)
            return
        if message.timeline_id != ledger.timeline_id or context.is_suspended:
            return
        for other in message.branches:
            own = Branch.from_ledger(ledger, other.first_round, context.peer_id)
            if own and ledger.is_conflicting(other.round, other.record_hash) and ledger.is_intact():
                self._add_branches((own, msgspec.structs.replace(other, has_quorum=True)))


def _describe_fork(first_round: int, branches: list[BranchView], is_stopped: bool) -> str:
    sides = [
        f"record {branch.record_hash[:8]} on {format_list(branch.peers)}{' (a quorum)' * branch.has_quorum}"
        for branch in branches
    ]
    return (
        f"the history has forked in round {first_round}: {' against '.join(sides)}; "
        f"{'this peer keeps its data and does not vote; ' if is_stopped else ''}"
        "run `hubfleet recover` through a peer whose history should continue"
    )
