# A committed enrolment ended with a bare ENOSPC

- **Found by** an independent test of the operator's commands, on real processes.
- **Symptom.** The operator's disk filled while `members replace` waited. It exited with 1, although the old box was locked out.
- **Cause.** An error in moving the new directories to their names, after the commit, was reported as the command's failure. `members add` and `recover --inventory` share that step.
- **Fix.** The directories are durable and usable before the move, so the command succeeds, names the error and prints where each one is.
- **Cost.** A script must take the paths from the output, since `peers/NAME` can still be the old directory.
- **Test.** `test_committed_change_reports_the_directories_that_cannot_be_renamed`.
