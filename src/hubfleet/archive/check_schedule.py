"""Which of a peer's archived rounds each periodic check asks their replicas about. No I/O.

A round is *settled* from a check that all its replicas have confirmed, until one that leaves something to do. Each
check has the unsettled rounds, and a sample of the others whose size does not grow with the archive. Whatever affects
many copies, such as a wiped or low disk or the end of a grace period, unsettles a round of any sample, and the check
then continues with all rounds. So it does after a change of the members, and when a replica becomes unreachable.
"""

import enum
import heapq
import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.archive.replicas import CopyState

SAMPLE_ROUND_COUNT = 256
"""Spread over the archive. Successive samples cover all rounds."""
NEWEST_ROUND_COUNT = 64
"""Also in each sample, since a restored or low disk lacks the newest copies first."""


class _RoundState(enum.IntEnum):
    UNSETTLED = 0
    SETTLED = 1
    DUE = 2  # Settled, but in each check until it has a result.


class CheckSchedule:
    def __init__(
        self,
        peer_id: int,
        stored_rounds: Iterable[int],
        get_version: Callable[[], int],
        get_failing_peers: Callable[[], Collection[int]],
        offset: int,
    ) -> None:
        """Most stored_rounds start as settled. get_version returns a number that changes with the members.

        offset selects the first sample. It should differ between starts, so that restarts starve no round.
        """
        self._peer_id = peer_id
        self._get_version, self._version = get_version, get_version()
        self._get_failing_peers, self._failing_peers = get_failing_peers, set[int]()
        self._offset = offset
        self._has_regressed = False
        self._states = bytearray()
        """The _RoundState of each round number."""
        self._extend(rounds := sorted(stored_rounds))
        self.newest_count = NEWEST_ROUND_COUNT * 3 // 4
        """So many stored rounds may never have been complete. The rest of NEWEST_ROUND_COUNT shows a longer gap."""
        for number in rounds[: -self.newest_count]:
            self._states[number] = _RoundState.SETTLED

    def unsettle_rounds(self, rounds: list[int]) -> None:
        self._extend(rounds)
        for number in rounds:
            self._states[number] = _RoundState.UNSETTLED

    def record_result(self, round_number: int, states: Mapping[int, CopyState]) -> None:
        """A replica that has confirmed the round, and is unreachable now, needs nothing during its grace period."""
        answers = [state for state in states.values() if state != CopyState.UNREACHABLE]
        was_settled = self._states[round_number] != _RoundState.UNSETTLED
        failing_peers = self._get_failing_peers()
        if any(
            state == CopyState.UNREACHABLE and item not in failing_peers for item, state in states.items()
        ):
            # That replica has answered, but cannot tell yet.
            self._states[round_number] = _RoundState.DUE if was_settled else _RoundState.UNSETTLED
            return
        is_settled = (
            self._peer_id in states
            and set(answers) == {CopyState.KEPT}
            and len(answers) >= (MIN_COPY_COUNT if was_settled else len(states))
        )
        self._has_regressed |= was_settled and not is_settled
        self._states[round_number] = _RoundState.SETTLED if is_settled else _RoundState.UNSETTLED

    def iterate_due_rounds(self, rounds: list[int]) -> Iterator[list[int]]:
        """Yield the parts of one check of rounds. The caller records the results of each before it takes the next."""
        self._extend(rounds)
        self._offset += 1
        stride, states = max(1, math.ceil(len(rounds) / SAMPLE_ROUND_COUNT)), self._states
        due = {
            *rounds[self._offset % stride :: stride],
            *heapq.nlargest(NEWEST_ROUND_COUNT, reversed(rounds)),
        }
        settled = _RoundState.SETTLED
        due.update(number for number in rounds if states[number] != settled)
        yield [number for number in rounds if number in due]
        version, failing_peers = self._get_version(), set(self._get_failing_peers())
        needs_all = self._has_regressed or version != self._version or failing_peers - self._failing_peers
        self._has_regressed, self._version, self._failing_peers = False, version, failing_peers
        if needs_all:
            remaining = [number for number in rounds if number not in due]
            for number in remaining:
                states[number] = _RoundState.DUE
            yield remaining
            self._has_regressed = False  # This check has covered every round.

    def _extend(self, rounds: list[int]) -> None:
        self._states += bytes(max(0, max(rounds, default=0) + 1 - len(self._states)))
