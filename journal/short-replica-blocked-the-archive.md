# A replica without the memory for the model kept rounds on every disk

- **Found by** an independent test, as a lead: up to 14 models in `rounds/`. The simulator showed it for a box with room for under 2 models.
- **Cause.** Such a box answers the liveness check, so it stays the first replica of some rounds. A first replica collects confirmations only up to the round that it holds, and this one never holds another. As a further replica it answered `PENDING` for ever. Each such round held the count of archived rounds back for 16 rounds, and then stayed unconfirmed, and so on every disk.
- **Fix.** It refuses new copies, so that a substitute takes them, and it collects the confirmations up to its ledger's round.
- **Rejected.** Leaving it out of the live peers: it votes for a rollback, and would be reported as down.
- **Elsewhere.** A peer with a failed disk is not live, and a lagging one skips to a later round, so both already end that wait.
- **Cost.** None on other boxes.
- **Test.** `test_replica_that_cannot_follow_the_rounds_keeps_no_model_on_the_other_disks` saw 16 unarchived rounds before, and allows 3. On real processes, 10 of 100 rounds stayed unarchived and a box had 22 models in `rounds/`; now none, and 4.
