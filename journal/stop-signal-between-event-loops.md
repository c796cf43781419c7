# A SIGTERM just before an upgrade's exec was discarded

**Found by** an independent test, which stalled stderr to lengthen the interval. The peer ran on in the new release.

**Cause.** uvloop leaves its signal handler installed when the loop closes, and nothing reads what that handler records. The restart for a new model format had the same interval.

**Fix.** The process has its own handler, which sets a `StopFlag` whether or not a loop runs. The flag is read before the exec, and at the start of each loop.
For the exec itself the signals are blocked, and the new release unblocks them once it has a handler, so the exit code is 0. Checking the flag alone would lose a signal between the check and the exec.
If another thread takes the signal in that moment, its default action ends the process.

**Test.** `test_stop_signal_between_two_event_loops_ends_the_peer` raises each signal before the exec, at the exec, and before a restart.
