# A trainer's child in another process group survived its timeout

**Found by** an independent test of the trainers, with a command under coreutils' `timeout`.

**Cause.** Only the trainer's own process group was killed, also after the creation of round 0.

**Fix.** Every group in its session and in the sessions of its descendants is killed. When the peer itself is killed, the kernel still ends only the one group. **Cost.** One scan of `/proc` per stop.

**Regression of the first version.** A test of the fix found that the scan's EMFILE ended the peer. The trainer's own group is now killed regardless (`test_trainer_is_killed_without_a_free_descriptor`).

**Open.** A child in a session of its own survives if the trainer ends first. `test_child_in_another_session_ends_after_a_crash_of_the_trainer` is expected to fail.
A daemon, which is in a session of its own and whose parent has ended, survives the trainer's timeout and the peer's stop too. `test_daemon_of_the_trainer_ends_with_it` is expected to fail.

| rejected option | reason |
| --- | --- |
| The trainer as a subreaper | It passed that test, but nothing reaps the orphans: a `fit` that runs one background command left 20 zombies in 20 rounds. Reaping them would also take the exit codes of the trainer's own children |
| The peer as a subreaper | Not built. It cannot tell the trainer's orphans from those of other children, such as a log pipe of the shell that it has replaced |
| A supervisor process between the two | Not built. The memory limit, the exit code and the signals would all have to pass through it |

**Test.** `test_child_outside_the_process_group_ends_at_the_fit_timeout`, `test_child_outside_the_process_group_ends_with_the_creation_of_the_initial_model`.
