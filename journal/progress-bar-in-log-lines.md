# A trainer's progress bar corrupted log entries

**Found by** an independent test of the logs: 11 of 19 entries were no JSON lines.

**Cause.** The trainer wrote unterminated lines to the peer's stderr.

**Fix.** The peer copies that output unchanged through a pipe, and ends an open line before an entry. **Cost.** One thread, and the trainer's output is never a terminal.

**Test.** `test_log_entry_starts_a_line_after_a_progress_bar`.
