# A slow round without a failover missed P5

- **Found by** seeds 1 and 5 of the row `only-fast-source-was-slow`. The only hub falls to 2 Mbit/s, and its own second copies take up to a third of that. Every replacement has 8 Mbit/s.
- **Cause.** The hub was too slow for P5, but faster than a replacement, so no failover began. And only a failover allowed the [close without updates](endless-plans.md).
- **Fix.** Any round without a proposal at 582 s defers its updates. Two rounds in a row may do that. A missed P5 takes that allowance away, and a round with updates in time renews it,
  so a fleet that is too slow for P5 still trains. An abandoned draft also raises the estimate of the dissemination, so the next round closes sooner.
- **What failed.** One deferral, only after a round with updates. That passed the row, whose link recovers. With a link that stays at 1.6 or 2 Mbit/s, 4 of 6 runs missed P5 in a later round.
  In the two that were traced, the round closed after 433 s by an outdated estimate, or [read from the former hub for ever](stall-behind-a-former-hub.md).
- **Result.** 0 of 12 such runs miss P5 (simulated).
- **Cost.** A round that would have committed in its last 18 s defers its updates. A fleet that is too slow for P5 commits up to two more empty rounds, also after each restart of its coordinator.
- **Limit.** P5 still yields to an update in its last round, and to a third round in a row that the links cannot carry.
  For the former, `test_late_failover_closes_within_the_commit_interval_without_a_slow_update` is expected to fail. The latter is outside the link rates that P5 assumes.
- **Tests.** The row `only-fast-uplink-stays-slow`, `tests/unit/core/test_round_deadlines.py`.
