"""The close time of a coordinator that knows neither the previous commit nor an earlier plan."""

from hubfleet.coordinator.round import Phase
from tests.unit.core.builders import commit_round
from tests.unit.core.round_script import PEERS, RoundScript, create_ledger


def test_restarted_coordinator_without_a_known_plan_keeps_the_collect_timeout():
    """The previous round opened at -260 s, and committed at 0 s."""
    ledger = commit_round(create_ledger(round_period=300.0, collect_timeout=400.0))
    script = RoundScript(ledger, open_time=40.0, is_restarted=True)
    script.submit(PEERS[:-1])
    assert script.run_until(lambda: script.phase != Phase.COLLECT) >= 400


def test_restarted_coordinator_keeps_the_collect_timeout_if_no_response_has_the_times():
    """As above, but every peer has restarted at 0 s, so none knows the opening or the commit."""
    ledger = commit_round(create_ledger(round_period=300.0, collect_timeout=400.0))
    script = RoundScript(ledger, open_time=None, is_restarted=True)
    script.submit(PEERS[:-1])
    assert script.run_until(lambda: script.phase != Phase.COLLECT) >= 400
