"""Limits the dials of a peer that the members lock out, since its site's members need the link (promise P4).

A removed box is isolated, and every member answers its probes, so it would repeat handshakes for as long as it runs.
"""

from collections import deque
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.admission import DENIAL_SECONDS, Denied

MAX_DENIAL_COUNT = 6
WINDOW_SECONDS = DENIAL_SECONDS / 4
"""No dial starts while so long a time has had MAX_DENIAL_COUNT denials. Admission.denial_reason outlasts it."""


class LockoutLimit:
    def __init__(self, context: PeerContext, has_quorum_contact: Callable[[], bool]) -> None:
        self._admission = context.messenger.admission
        self._has_quorum_contact = has_quorum_contact
        self._denial_times: deque[float] = deque(maxlen=MAX_DENIAL_COUNT)
        self._key_generation = 0
        self._admission.denial_callbacks.append(self._on_denied)
        context.messenger.dial_checks.append(self._check_dial)

    def reset_denials(self) -> None:
        """Call after a survey, whose denials must not delay the command that follows it."""
        self._denial_times.clear()

    def _on_denied(self, denied: Denied) -> None:
        self._denial_times.append(get_time())
        self._key_generation = denied.key_generation

    def _check_dial(self) -> None:
        """Neither a renewed certificate nor a peer that only another branch denies is limited."""
        if (
            len(self._denial_times) == MAX_DENIAL_COUNT
            and get_time() - self._denial_times[0] < WINDOW_SECONDS
            and self._key_generation >= self._admission.key_generation
            and not self._has_quorum_contact()
        ):
            raise ConnectionError(
                f"this peer is locked out, and has had {MAX_DENIAL_COUNT} denials in {WINDOW_SECONDS:g} s"
            )
