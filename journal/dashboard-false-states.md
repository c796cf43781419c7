# The dashboard and `status` stated false things around a pause or a restart

**Found by** an independent test of the dashboard in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| The page of a paused peer stayed green for 20 s | Only the request's timeout made it grey | The data expires 10 s after its request was sent, which also covers an answer that a link delays |
| After SIGCONT or a restart, the peer called a committing fleet `stalled`, or suggested slow disks | Silence counted as evidence although the peer had not been listening | For two failure timeouts after a start or a detected pause, a peer without quorum contact says that it is connecting, and the sites are `unknown` |
| In a stall, stopped sites were "up to date" | The lag is relative to the last committed round | A site that is not heard is "in the last known round" |

**Cost.** A peer that starts in a real minority says `stalled` 13 s later.

**Tests.** `test_returning_peer_states_nothing_false_about_a_healthy_fleet` in `tests/monitoring/test_diagnosis.py`;
`test_page_of_a_paused_peer_turns_grey_before_its_request_times_out` and `test_answer_that_a_link_delays_for_over_10_seconds_looks_old` in
`tests/monitoring/test_dashboard.py`.
