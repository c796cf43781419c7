"""Which rounds a peer keeps summaries of."""

import pytest

from hubfleet.api.monitoring.round_log import MAX_SAMPLED_ROUND_COUNT, RECENT_ROUND_COUNT, select_rounds


@pytest.mark.parametrize("latest_round", [1, 48, 49, 63, 64, 65, 1000, 105_120, 2**40])
def test_selection_is_bounded_and_spans_the_whole_history(latest_round):
    rounds = select_rounds(latest_round)
    assert rounds == sorted(set(rounds), reverse=True)
    assert (rounds[0], rounds[-1]) == (latest_round, 1)
    assert (
        min(latest_round, RECENT_ROUND_COUNT) <= len(rounds) <= RECENT_ROUND_COUNT + MAX_SAMPLED_ROUND_COUNT
    )


def test_a_running_peer_never_needs_a_round_that_it_dropped():
    for latest_round in range(1, 3000):
        assert set(select_rounds(latest_round)) - set(select_rounds(latest_round - 1)) == {latest_round}
