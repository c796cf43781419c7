# A trainer's progress bar corrupted log entries

**Found by** an independent test of the logs: 11 of 19 entries were no JSON lines.

**Cause.** The trainer wrote unterminated lines to the peer's stderr.

**Fix.** The peer copies that output unchanged through a pipe, and ends an open line before an entry. **Cost.** One thread, and the trainer's output is never a terminal.

**Regression of the first version.** With a slow reader of stderr, each entry waited for the copying thread's lock, and blocked the peer for 10 s. That thread now writes without the lock (`test_log_entry_does_not_wait_for_a_blocked_write_of_trainer_output`).

**Test.** `test_log_entry_starts_a_line_after_a_progress_bar`.
