# Checks that had been narrowed, and tests that failed now and then

**Found by** a [review](review-of-changed-checks.md) of the checks since release 0.3.0, and by CI.

| check | state |
| --- | --- |
| `coordinator-loses-power-2-times` on seed 9, and `test_neighbours_of_a_slow_importer` on seed 2 | Required again, since their bugs are fixed |
| The random operator kept one address of the first roster | Restored, with [`seeds`](wrong-last-address.md) |
| `upgrade_faults` removed a box without a trainer instead of a hub | It removes a hub again. That hub has no trainer, since the check cannot tell whether a removed trainer's last result was acknowledged |
| `test_full_archive.py` waited out the quarantine | It submits during the quarantine too, and requires those updates |
| `capacity/sweep-70-percent` on seed 7 | **Still an expected failure.** A capped update needs an upload of its own. The same row is required with the sample counts that this seed drew in 0.3.0 |
| The two scenarios of `test_open_scenarios.py` | In CI again. Agreement, quorums, the ledger, the formula and monotonic rounds are required, and only the other checks are an expected failure. Each passed its one run at the lowest priority on a busy machine, in 471 and 506 s, with inclusions within 30 and 32 s |

| test that had failed | cause |
| --- | --- |
| `test_upload_finishes_although_its_queue_outlasts_the_request_timeout` | [The product](paused-relay-tripled-an-upload.md) |
| `test_link_limits_traffic_to_its_rate` | [The measurement](link-measurement-under-load.md) |
| `test_recovered_fleet_keeps_its_expiry_window_and_halt` | The test required two updates of one peer in one round, which waits for only one |
| `test_lost_majority_is_suspended_through_a_new_member_with_a_reused_id` | The test ran `start` before the new peer had its enrolment (a4cbf9b4) |
| `test_upload_resumes_after_each_outage` | The product, [twice](resumed-backup-looked-fast.md) ([the second](copy-restarted-after-an-outage.md)) |
| `test_slow_site_catches_up_in_time_in_the_compact_precision` | [The product](delta-path-outlasted-the-commit-cache.md). Its seed now lags by 32 s instead of 74 |

That last test, and `test_control_traffic_of_short_rounds_leaves_a_slow_site_time_to_catch_up`, are deterministic, but **any change of timing can tip them**: seed 4 of the first lags by 95 s.
Control traffic takes about 30% of that site's downlink. `KeepRounds` alone takes 5.4 of its 50 kB/s, and the responses to requests 3.6, which makes them the next thing to cut.

## `capacity/sweep-70-percent` stays open
Seed 7 now passes with 0.806 for a limit of 0.8, but only through other sample counts: nothing has removed its cause. Seeds 0 to 10 give 0.81 to 0.85, and seed 11 gives 0.64, with disseminations of 26 to 32 s, or 0.86 with `--no-update-limits`.
A capped update needs a coefficient of its own, and so a second upload, because the cap follows from the counts of the whole round. A relay could apply the cap itself only if that came from the previous record, which changes the formula. That was not tried.
