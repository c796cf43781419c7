# An unfinished recovery spread an uncommitted round

- **Found by** reading the installation, and reproduced in the simulator. A returning peer adopted a round with one vote, although its majority could still commit another record.
- **Cause.** The source saves the kept proposal, and then the recovery's record. After a crash between the two, it offered that proposal as a committed round, and a fetched ledger needed no voters.
- **Fix.** A peer refuses a fetched ledger whose last record has no voters, unless it is that of a recovery.
- **Rejected.** With a single save, a crash could leave the recovery's record ahead of the state file, and the repeated command would refuse.
- **Cost.** None.
- **Test.** `test_returning_majority_does_not_adopt_the_voted_round_of_an_unfinished_recovery`.
