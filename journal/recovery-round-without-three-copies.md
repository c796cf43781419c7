# A recovery's round was reported before it had 3 copies

**Found by** the second independent promise check (promise-check.md). A survivor reported, served and published the recovery's round as soon as it had it.

**Cause.** An ordinary round has 3 copies because its voters have stored it. A recovery adopts its round, and a voted parent, without votes.

**Fix.** A round without voters is withheld until 3 holders have verified it for this peer, or a record counts it as archived. That covers the status,
the published model, the trainer, the round routes and the updates that it settles. `is_caught_up` is unchanged, or no peer could coordinate.

**Cost.** With fewer than 3 survivors, they stay `recovering` and answer 503 for that round until enough new peers run. Each survivor asks 5 holders once.

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_recovered_rounds_are_withheld_until_they_have_three_copies`
