# `members remove` timed out while its hand-over progressed

- **Found by** an independent test. A site on 1 Mbit/s had 12 deferred updates. The command ended at its `--timeout` of 40 s, 5 s after a copy had finished.
- **Cause.** The command renews its timeout for each new description of the hand-over, and that counted peers. The boxes of a site share an uplink, so all finish near the end.
- **Fix.** The description has the number of updates, and the confirmed bytes of their unfinished copies. A count alone is not enough, since the copies run side by side. Both are bounded, so a copy that keeps restarting still times out. The bytes can fall when a copy changes its target.
- **Elsewhere.** Without a terminal, `model set` printed about 100 lines of progress on 1,000 peers. Lines that differ only in their progress are now 10 s apart. The hand-over of saved rounds still counts whole rounds.
- **Cost.** One field in `PreparationState`.
- **Tests.** `test_hand_over_on_a_slow_uplink_reports_progress_within_each_update` and `test_progress_is_printed_every_10_seconds_and_always_renews_the_timeout`.
