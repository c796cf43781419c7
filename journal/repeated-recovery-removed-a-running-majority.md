# A repeated attempt of `recover` removed a majority that it had seen running

- **Found by** an independent test on real processes.
- **How it showed.** A cut-off site's link returned briefly between the survey and the freeze. The command printed "the majority may be back", tried again, and locked that majority out. Both sides then committed.
- **Cause.** The [repetition](rival-recoveries-left-a-freeze.md) compared only the removed peers and the known recoveries with the first survey, and took the later round as its new limit.
- **Fix.** A repeated attempt removes nobody once the committed round exceeds that of the first survey. Ending the command at once was rejected: a rival's recovery also raises the round, and then a repetition without removals ends the freeze.
- **Elsewhere.** The other refusals are checked again by each survey.
- **Cost.** If a late survivor brings a later round, the command fails and must be run again, as before the repetition existed.
- **Test.** `test_repeated_attempt_removes_no_majority_that_has_committed_since_the_survey`.
