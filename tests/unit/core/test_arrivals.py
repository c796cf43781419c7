"""When a round stops waiting for its last peers."""

import math
from unittest.mock import Mock

import pytest

from hubfleet.coordinator.arrivals import ArrivalTracker
from tests.unit.core.builders import create_roster


@pytest.mark.parametrize("contributors", [0, 0b10])
def test_last_percent_is_left_behind_only_once_an_update_has_arrived(contributors):
    """Of 100 peers, peer 0 trains, and all but the contributors have skipped the round."""
    roster = create_roster(*[10] * 10)
    timing = Mock(settings=roster.settings, open_time=0.0, plan_time=0.0)
    timing.ledger.roster, timing.ledger.expected_peers = roster, roster.bitmap
    liveness = Mock(current=0, training=0b1, pending=0)
    liveness.get_live_peers.return_value = roster.bitmap
    liveness.get_contributing.return_value = 0b1 | contributors
    admission = Mock(
        contributors=contributors, current_contributors=contributors, returned_peers=0, returned_updates=()
    )
    tracker = ArrivalTracker(timing, liveness, 0.0)

    tracker.advance(admission, True, 1.0)

    assert (tracker.tail_time < math.inf) == bool(contributors)
    assert contributors or tracker.get_close_time(admission, [1], 1.0) == math.inf
