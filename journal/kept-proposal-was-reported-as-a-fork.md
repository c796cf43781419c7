# The proposal of an unfinished recovery was reported as a fork

- **Found by** an independent test of [the previous fix](unfinished-recovery-spread-a-vote.md). The source of a recovery crashed after it had saved the kept proposal, and the majority returned and committed another record of that round.
- **How it showed.** The repeated command said that the source was on another branch, and named no remedy. After the documented one, deleting `data/state`, the fleet reported a fork.
- **Cause.** Only the state file showed that the recovery was unfinished. Without it, the proposal's file in `data/rounds/` counted as a committed round.
- **Fix.** At its start, a fenced peer deletes a newest record that is ahead of its state file, has no voters, and is not that of a recovery. With an intact quorum, the command names the frozen peers also if their records conflict.
- **Failed first version.** It only removed the record from the index. If the majority had committed the same record, a further start served it without voters, which `audit` rejects. It also missed a record that the source had archived. Such a record is now neither archived nor sent to a peer before the recovery's round.
- **Cost.** One read of a record at a fenced start whose state file is behind the stored rounds.
- **Tests.** `test_voted_round_of_an_unfinished_recovery_is_no_fork_after_the_state_file_is_deleted` and `test_round_that_an_unfinished_recovery_has_kept_is_served_with_its_voters`.
