# A restarted coordinator ignored the latest close

- **Found by** an independent test with a rolling restart, a box that was still training, and `--collect-timeout 400`: a gap of 700 s, or an empty round after 582 s.
- **Cause.** Only a coordinator that had seen the previous commit shortened the collect timeout for P5.
- **What failed.**
  - A bound from the opening time is up to one round period early. A further independent test got a close after 229 s instead of at least 400 s, and slower trainers got 422.
  - A bound from the close time that the predecessor had announced did not help a coordinator that had heard no plan. It could also leave no wait for an update
    in its last round, which expired in 2 of 2 runs of an independent test with `--collect-timeout 240 --max-staleness 0`.
- **Fix.** Heartbeats and responses carry the age of the previous commit, as they do that of the opening, and each peer keeps the earliest time that it hears.
  So a coordinator knows both times or, after a restart of every peer, starts both anew. Both bounds and the case of an unknown commit are deleted.
- **Result.** One run each on real processes: the three cases committed after 536, 466 and 385 s, with every update.
- **Cost.** Wire protocol version 6, and up to 5 bytes in a heartbeat and a response.
- **Tests.** `tests/simulation/test_restarted_coordinator.py`, `test_restarted_coordinator_closes_as_early_as_one_that_saw_the_commit`,
  `test_restarted_coordinator_keeps_the_wait_for_an_expiring_update` and `test_unknown_commit_time.py`. The last three set up an unknown commit time directly.
  Their scripted peers now report it, and their limits are unchanged.

## After a restart of every peer
The collect timeout started again, and a restart 290 s after a commit gave a gap of 693 s with `--collect-timeout 400` (simulated). No monotonic clock spans a reboot, but each record has its coordinator's Unix time,
from which the round reports already measured such an outage. The latest close now counts from that time, if it is less than 10 minutes ago. Agreement still uses no wall clock.

- **Result.** Five real processes, one run each: 694 s before, and 535 s after, with every update.
- **Cost.** A clock that is ahead by some minutes closes that one round early, and so does an outage of nearly 10 minutes. Slower trainers then join the next round. A clock that is behind gives the old gap.
- **Not built.** Closing the first round after a restart at once needs no clock, but would cut short the first training after every maintenance.
- **Tests.** `test_restart_of_every_peer_does_not_move_the_close_past_the_commit_interval`, and the one for wrong clocks beside it.
