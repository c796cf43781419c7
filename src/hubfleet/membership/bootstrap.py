"""`hubfleet start`: the admin founds a fleet, or activates the new peers of a recovery (rule S10).

The peer that receives the command queries every member directly. The admin signs one order for each process that
answered, and each founder claims its store. Only then are they registered, so after a crash at any step either the
command can be repeated or every founder is durable.
"""

from collections.abc import Callable, Mapping
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.components import PeerComponents
from hubfleet.consensus.registry import Registry, is_unfounded
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.errors import InvalidSignatureError
from hubfleet.ledger.genesis import Checkpoint
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.recovery.scatter_gather import check_all_running_answered, check_roster_is_current, poll_members
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.keyring import SIGNATURE_BYTES
from hubfleet.transport.messenger import Reply

START_PURPOSE = "fleet-start"
PROCESS_ID_BYTES = 16
ATTEMPT_COUNT = 3

_Signature: TypeAlias = Annotated[bytes, msgspec.Meta(max_length=SIGNATURE_BYTES)]


class ReportStart(Message, frozen=True):
    """Answered with a StartReport. With the admin's signature of its process_id, the peer claims its store first."""

    signature: _Signature | None = None


class StartReport(msgspec.Struct, frozen=True):
    process_id: bytes
    """Random bytes and the timeline id, so that an order is void after a restart and after a recovery."""
    can_vote: bool
    """The store is neither fenced nor failing, though it may be unused."""
    is_empty: bool
    """The store is fenced, but knows of no vote. It is a founder only if every member answers."""
    is_claimed: bool
    started: bytes
    highest_round: RoundNumber


class StartStatus(msgspec.Struct, frozen=True):
    process_ids: dict[PeerId, bytes]
    """The processes that can found the fleet. Empty if it is founded, and has a quorum."""
    checkpoint: Checkpoint


class StartResult(msgspec.Struct, frozen=True):
    founders: list[str]
    absent: list[str]


class StartOrder(msgspec.Struct, frozen=True):
    signatures: dict[PeerId, _Signature]


def sign_start_order(start_status: StartStatus, sign: Callable[[str, bytes], bytes]) -> StartOrder:
    return StartOrder({key: sign(START_PURPOSE, value) for key, value in start_status.process_ids.items()})


def _select_voters(reports: Mapping[int, StartReport]) -> int:
    return make_bitmap(key for key, report in reports.items() if report.can_vote and report.is_claimed)


class Bootstrap:
    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = context = components.context
        self._nonce = context.rng.randbytes(PROCESS_ID_BYTES)
        context.messenger.serve(ReportStart, self._serve_report, slot_count=2)

    @property
    def _process_id(self) -> bytes:
        return self._nonce + self._context.ledger.timeline_id

    async def collect_start_status(self) -> StartStatus:
        """Ask every member. Changes nothing. Raises ConflictError if the fleet cannot be founded now."""
        await self._wait_for_enrolment()
        if not self._context.is_enrolled:
            raise ConflictError(
                "this peer is no member yet; a new peer becomes one once it reaches a running member or survivor"
            )
        reports, unanswered = await self._collect_reports(dict.fromkeys(self._context.roster.by_id))
        if self._is_running(reports):
            return StartStatus({}, self._context.ledger.to_checkpoint())
        check_all_running_answered(self._context, unanswered)
        check_roster_is_current(self._context)
        is_complete = len(reports) == len(self._context.roster.members)
        founders = {
            peer_id: report.process_id
            for peer_id, report in reports.items()
            if report.process_id[PROCESS_ID_BYTES:] == self._context.ledger.timeline_id
            and (report.can_vote or (report.is_empty and is_complete))
        }
        self._check_founders(make_bitmap(founders))
        return StartStatus(founders, self._context.ledger.to_checkpoint())

    async def bootstrap_fleet(self, order: StartOrder) -> StartResult:
        """Raises InvalidSignatureError, ConflictError or UnavailableError."""
        context, catch_up = self._context, self._components.catch_up
        if not self._is_signed(order.signatures.get(context.peer_id, b"")):
            raise InvalidSignatureError(
                "the order is not signed with this fleet's admin key for the process that runs now"
            )
        reports, _ = await self._collect_reports(order.signatures)
        founders = _select_voters(reports)
        if not self._is_running(reports):
            self._check_founders(founders)
            catch_up.merge_registry(Registry(encode_bitmap(founders)))
        if not await catch_up.changed.wait_until(
            lambda: catch_up.has_read_quorum, 2 * context.settings.failure_timeout
        ):
            raise UnavailableError("the founders have not formed a quorum yet; see `hubfleet status`")
        roster = context.roster
        absent = roster.bitmap & ~founders
        return StartResult(roster.list_names(list_bits(founders)), roster.list_names(list_bits(absent)))

    def _is_running(self, reports: Mapping[int, StartReport]) -> bool:
        """Return whether the fleet is founded. Raises ConflictError if it is, and lacks a quorum of started peers."""
        ledger, started = self._context.ledger, 0
        for report in reports.values():
            started |= decode_bitmap(report.started)
        highest_round = max((report.highest_round for report in reports.values()), default=0)
        if is_unfounded(ledger, started, highest_round):
            return False
        voters = _select_voters(reports)
        # The quorum's heartbeats also arrive through other peers, unlike its reports.
        if ledger.roster.is_quorum(voters) or self._components.follower.has_quorum_contact():
            return True
        raise ConflictError(
            f"the fleet has already started, and founding it again would fork its history: {voters.bit_count()} "
            f"of the answering peers have a store in use, and a quorum is {ledger.roster.quorum_size}; start the "
            "absent peers, or run `hubfleet recover` if their stores are lost"
        )

    def _check_founders(self, founders: int) -> None:
        context, roster = self._context, self._context.roster
        if not roster.is_quorum(founders):
            raise ConflictError(
                f"{founders.bit_count()} of {len(roster.members)} peers are ready, and founding the fleet needs "
                f"{roster.quorum_size}; a new peer with an empty or copied data/ counts only while every member runs; "
                "start the peers that `hubfleet status` names, or run `hubfleet recover` if they are lost or fenced"
            )
        if not has_bit(founders, context.peer_id):
            raise ConflictError("this peer is fenced or its disk fails; ask another peer")

    async def _collect_reports(
        self, signatures: Mapping[int, bytes | None]
    ) -> tuple[dict[int, StartReport], set[int]]:
        context = self._context

        async def fetch_report(peer_id: int) -> StartReport:
            return (await context.messenger.call(peer_id, ReportStart(signatures[peer_id]), StartReport))[0]

        # The retries are delayed because a starting process serves its API before it listens for peers.
        return await poll_members(
            self._components, signatures, fetch_report, ATTEMPT_COUNT, context.heartbeat_interval
        )

    async def _wait_for_enrolment(self) -> None:
        """A new peer of a recovery that has just started must first fetch the record of that recovery."""
        context = self._context
        await context.ledger_changed.wait_until(
            lambda: context.is_enrolled, context.settings.request_timeout / 2
        )

    def _is_signed(self, signature: bytes) -> bool:
        return self._context.keyring.verify_admin(START_PURPOSE, self._process_id, signature)

    async def _serve_report(self, sender: int, request: ReportStart, payload: Buffer) -> Reply:
        context, catch_up, state = self._context, self._components.catch_up, self._components.state
        await self._wait_for_enrolment()
        if request.signature is not None:
            if not self._is_signed(request.signature):
                raise RefusedError("the order is not signed with the admin key for this process")
            catch_up.claim_as_founder()
            await state.changed.wait_until(
                lambda: state.is_claim_saved or state.is_unused or state.fence,
                context.settings.request_timeout,
            )
        report = StartReport(
            self._process_id,
            can_vote=state.fence is None and state.storage_error is None,
            is_empty=bool(state.fence) and state.storage_error is None and catch_up.may_found,
            is_claimed=state.is_claim_saved,
            started=encode_bitmap(catch_up.known_started),
            # A store whose state file is damaged has no ledger, but may still hold rounds.
            highest_round=max(catch_up.highest_round, self._components.disseminator.held_round),
        )
        return report, b""
