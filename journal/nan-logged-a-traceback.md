# A trainer's NaN put a traceback into the log

- **Found by** the promise check's `failing_trainers`. It was a regression from [the restart after a NaN](trainer-restarts.md).
- **Cause.** The trainer process now checks its own delta, and printed that error like an exception of `fit`. The traceback had only hubfleet's frames, so it looked like a crash of hubfleet.
- **Fix.** The process sends the error and exits. The peer logs one line with the tensor's name, as before.
- **Cost.** None.
- **Test.** `test_nan_is_reported_without_a_traceback`.
