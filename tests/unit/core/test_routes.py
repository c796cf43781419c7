"""The order of the peers that take the second copy of an update."""

from unittest.mock import Mock

from hubfleet.aggregation import routes
from hubfleet.transport.channel import RefusedError
from tests.unit.core.builders import create_roster


def test_linked_neighbour_that_timed_out_precedes_one_that_has_just_refused(monkeypatch):
    """Each refusal renews its suspicion, so the owner would otherwise never try the other neighbour."""
    monkeypatch.setattr(routes, "get_time", lambda: 0.0)
    roster = create_roster(3)
    context = Mock(roster=roster, settings=roster.settings, member=roster.by_id[0], peer_id=0)
    context.site_peer_ids, context.heartbeat_interval = [0, 1, 2], roster.settings.heartbeat_interval
    context.ledger.record = Mock(live_peers=roster.bitmap, body=Mock(hubs=()))
    links = Mock(get_peer_ids=lambda: [1, 2], search=Mock(lost_peers=0))
    owner_routes = routes.Routes(context, links, Mock(plan=None))

    owner_routes.suspect(1, RefusedError(), 0.0)
    owner_routes.suspect(2, TimeoutError(), 0.0)

    assert owner_routes.list_replicas(0, is_replacement=True) == [2, 1]
