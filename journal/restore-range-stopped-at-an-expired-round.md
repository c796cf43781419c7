# `restore-round 1-N` stopped at the first expired round

- **Found by** an independent test, on 11 real processes with `--keep-rounds 3 --keep-every 4`.
- **How it showed.** The runbook's command exited with `the model of round 1 was pruned`, and left the kept round 4 without a holder.
- **Cause.** The command, the route and the holder search all treated a round without a model as gone, and the command did not expect that answer.
- **Fix.** Skipping such rounds would have left their [records](retention-lost-records.md) lost. The command restores whatever the fleet retains, and waits for the holders of that, which `/record-holders` lists.
  It skips only the rounds whose records a prune has deleted, and names them. If all named rounds are such, it fails as before.
- **Elsewhere.** `rounds`, `updates` and `audit` also walk ranges, and already went on after a 410.
- **Cost.** One more route.
- **Tests.** `test_range_restores_the_records_of_expired_rounds_and_the_kept_models`, `test_range_skips_the_rounds_that_a_prune_has_deleted`.
