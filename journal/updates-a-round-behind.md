# On busy links, updates fell a round behind and stayed there

**Found by** the promise check's `dissemination_outages` at 16 Mbit/s. A round needed 22 s, and 44 s if it lost both hubs. So an update that
missed one close near an outage exceeded the limit of 60 s. A log of every transfer showed three causes.

| cause | fix |
| --- | --- |
| A site's root closed its batch at the deadline while another update was crossing the LAN. That update then needed a second upload, for which the round stayed open anyway. Slower uploads moved the deadline earlier, so every site sent two batches | The root waits for inputs that are arriving, for at most one upload or 10 s. So does a hub for the updates of lone peers |
| The round waited for the last of 9 updates for an eighth of a dissemination, 0.8 s, but batches arrived up to 5 s apart. Most rounds deferred one | The wait is at least one dissemination and twice the round's median upload, up to 6.5 s, if that exceeds a heartbeat |
| A deferred update counted as its peer's contribution to the next round. With one from every peer, that round closed after 3 s and deferred all new ones. One run stayed a round behind for 20 rounds, until its end | A peer reports whether it holds an update for the latest round (`Flag.CURRENT`), and has contributed only once that one has arrived |

Real processes, on a VM with load averages of 100 to 500:

| fixes | seed | longest inclusion |
| --- | --- | --- |
| None | 13818 | 77.9 s |
| The first | 13818 | 83.2 s |
| All, with a minimum wait of one dissemination | 13818, 42409, 19047 | 43.0 s, 44.5 s, 61.0 s |

The second and third were not measured apart, and the later runs had less load. That minimum failed because the first round after the links slow down
has not measured a dissemination yet. A minimum of the time since the plan began counted training too, and failed the rows `slow-site-stated-rate-*`. [The promise check](promise-check.md) has the runs with the final rule.

**Cost.** A round that is past its collect timeout and has a stuck or very slow update lasts up to 6.5 s longer. Heartbeat responses have another flag bit, and a submission has its upload time.

**Left.** A round that loses both hubs still needs 44 s, so an update that misses the close before it can exceed the limit. Four later runs passed, with inclusions of up to 36, 43, 53 and 56 s.
`test_update_is_included_in_time_when_hubs_fail_during_a_dissemination` runs the scenario, and is expected to fail on some runs.

**Tests.** `test_round_waits_longer_for_its_last_update_if_most_uploads_were_slow`, `test_site_with_a_slow_uplink_sends_updates_that_are_crossing_its_lan_in_one_batch` and `test_stale_update_completes_a_round_unless_its_peer_has_submitted_a_current_one`.
`test_round_waits_past_its_timeout_while_that_costs_less_than_a_further_round` expects the new minimum, with the same tolerance.
