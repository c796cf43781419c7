# After a refused removal, new rounds stayed in one site

- **Found by** an independent test of the roster commands. `members remove --site b` was refused, the next rounds had all copies in site a, and its destruction lost them.
- **Cause.** A leaving peer refused archive copies for the time of 4 rounds, 32 minutes by default, and the refusal did not end that. Five substitutes confirmed each round, so site b deleted it.
- **Fix.** That state is a lease, like the drain of updates. A refusal cancels it. Without a renewal, it ends with the last round that can hold the change.
- **Cost.** One request to each leaving peer before a refusal. A round that commits during the command is still placed on staying peers only, until the holders' next check.
- **Test.** `test_rounds_span_both_sites_after_a_removal_of_one_has_failed`.
