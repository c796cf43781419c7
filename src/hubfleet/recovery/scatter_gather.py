"""Asks the members for a report, for the commands that treat a member without one as absent."""

import math
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar

from hubfleet.components import PeerComponents
from hubfleet.context import PeerContext
from hubfleet.errors import ConflictError
from hubfleet.runtime.tasks import collect_responses, get_time
from hubfleet.runtime.text import format_list
from hubfleet.transport.admission import DENIAL_SECONDS
from hubfleet.transport.black_holes import Probe

MAX_CONCURRENT_REQUESTS = 256

ReportT = TypeVar("ReportT")


async def poll_members(
    components: PeerComponents,
    peer_ids: Collection[int],
    fetch_report: Callable[[int], Awaitable[ReportT]],
    attempt_count: int,
    retry_delay: float = 0.0,
) -> tuple[dict[int, ReportT], set[int]]:
    """Return the reports, and the members that sent none although they completed a handshake meanwhile.

    An outbound-only member cannot be dialled, so its answer to a Probe counts as a handshake.
    """
    context, start_time = components.context, get_time()
    with context.messenger.suspend_dial_limits({*peer_ids, *context.roster.by_id}):
        reports = await collect_responses(
            peer_ids, fetch_report, MAX_CONCURRENT_REQUESTS, attempt_count, retry_delay
        )
        handshake_times = context.messenger.admission.handshake_times
        silent = [peer_id for peer_id in peer_ids if peer_id not in reports]
        send_probe = partial(context.messenger.call, request=Probe(b""), response_type=bytes)
        if undialable := [peer_id for peer_id in silent if not context.is_dialable(peer_id)]:
            await components.links.wait_for_routes(start_time)
        probed = await collect_responses(undialable, send_probe, MAX_CONCURRENT_REQUESTS)
        running = [
            item for item in silent if item in probed or handshake_times.get(item, -math.inf) >= start_time
        ]
        # A member may have started after the last attempt.
        reports |= await collect_responses(running, fetch_report, MAX_CONCURRENT_REQUESTS)
    components.links.lockout.reset_denials()
    return reports, set(running).difference(reports)


def check_roster_is_current(context: PeerContext) -> None:
    """Raise ConflictError if a running peer has a later roster, and so a later history."""
    admission = context.messenger.admission
    if unknown_ids := admission.list_unknown_peers():
        evidence = f"the peer id {min(unknown_ids)} runs, and is not in this peer's roster"
    elif not (evidence := admission.denial_reason or ""):
        return
    raise ConflictError(
        f"a running peer has a later roster ({evidence}), and continuing without it could fork the history; "
        f"ask that peer instead, or stop it and wait {DENIAL_SECONDS:g} s if its history is to be abandoned"
    )


def check_all_running_answered(context: PeerContext, unanswered: Collection[int]) -> None:
    """Raise ConflictError if unanswered has a member, since it may hold a later history."""
    if unanswered:
        cause = (
            context.messenger.admission.denial_reason
            or "they may run another release, or their disks hang or refuse writes"
        )
        raise ConflictError(
            f"these members are running, but sent this peer no report ({cause}): "
            f"{format_list(sorted(context.roster.list_names(unanswered)))}; continuing without them could fork "
            "the history, so ask one of them instead, or stop them if their stores are lost or to be abandoned"
        )
