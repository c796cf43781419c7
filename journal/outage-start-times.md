# "Down since" was minutes early, or named running boxes

**Found by** an independent test of the dashboard.

| how it showed | cause | fix |
| --- | --- | --- |
| A box that was killed 200 s into a round was down since the previous commit | Only records had times | The coordinator notes once per heartbeat whom it has stopped hearing. Its answer to the status request and its report carry those times |
| A removed or cut-off peer called all others down | It took its own view for the fleet's | A removed, suspended or joining peer shows every site as `unknown`. A peer without a quorum states only when it last knew each peer to be heard |
| A coordinator's wrong clock moved the times by hours | Each time stayed on the clock that had written it | The next coordinator and the asked peer convert them, if two clocks differ by over 30 s about one event |

A new coordinator has not watched the round so far. If the last heartbeat of the previous one still counted every peer, the absent peers left after it. Otherwise their start is unknown,
and they are in `last_heard` instead of `down_since`. A time for each peer in each heartbeat would close that gap, at a cost in every round.

**Cost.** An optional field in the report and in the fleet status. **Tests.** `test_box_that_is_killed_during_a_long_round_is_down_since_then`, `test_removed_peer_reports_no_running_box_as_down`,
`test_outage_starts_by_the_clock_of_the_asked_peer`.
