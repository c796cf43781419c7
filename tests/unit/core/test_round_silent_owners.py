"""A new coordinator does not know which updates its predecessor has promised to wait for (promise P3)."""

import pytest

from hubfleet.peer.round import Phase
from tests.unit.core.round_script import PEERS, USUAL_FLAGS, RoundScript, create_ledger


def start_successor(max_staleness):
    """Return a later ballot that has the updates of all peers but the last, which has not responded to it."""
    first = RoundScript(create_ledger(max_staleness=max_staleness))
    first.run_for(5.0)
    script = RoundScript(first.ledger, PEERS[:6], first.heartbeat, now=first.now, ballot=(2, 0, 0, 0))
    script.submit(PEERS[:6])
    script.run_for(30.0, lambda: script.phase != Phase.COLLECT)
    return script


@pytest.mark.parametrize("does_respond", [True, False])
def test_successor_waits_for_a_silent_peer_whose_update_could_expire(does_respond):
    script = start_successor(max_staleness=0)
    assert script.phase == Phase.COLLECT
    if does_respond:
        script.flags[6] = USUAL_FLAGS
        script.submit([6])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    assert script.now == pytest.approx(35.0 if does_respond else script.settings.collect_timeout)


def test_successor_does_not_wait_for_a_silent_peer_if_nothing_can_expire():
    assert start_successor(max_staleness=1).phase == Phase.REDUCE
