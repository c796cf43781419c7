# A failed `init` left a fleet behind

- **Found by** a lead from an independent test, which the test below confirmed.
- **Symptom.** After an error or Ctrl-C in the final sync, the output directory had a fleet, so a repetition was refused.
- **Cause.** The sync ran after the rollback had been cancelled.
- **Fix.** The sync is the last step that the rollback covers.
- **Cost.** None.
- **Test.** `test_init_leaves_no_fleet_if_its_sync_fails`.
