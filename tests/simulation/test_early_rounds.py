"""Rounds that close before they are due must not postpone the next one by a period each (promise P5)."""

from hubfleet.ledger.roster import Settings
from hubfleet.membership.pending_change import PendingRosterChange
from tests.simulation.test_membership import run_fleet, submit_change


def test_change_that_every_round_leaves_out_postpones_no_later_round(monkeypatch):
    """The new roster loses its live quorum just before each proposal, as with peers whose disks keep failing."""

    def lose_live_quorum(pending_change, replicas, now):
        pending_change.has_live_quorum = lambda now: False
        return False

    monkeypatch.setattr(PendingRosterChange, "is_staged", lose_live_quorum)
    settings = Settings(round_period=100.0, collect_timeout=15.0)
    with run_fleet(5, settings=settings, is_audited=False) as simulation:
        request = submit_change(simulation, simulation.hosts[0], settings=settings)
        simulation.run_until(lambda: request.error, 120, "the expiry of the change")
        assert simulation.history.latest_round >= 12
        seconds = simulation.wait_for_round(simulation.history.latest_round + 1)
        assert settings.round_period / 2 < seconds <= settings.round_period + settings.collect_timeout
