# `audit` reported lost rounds when its own source was lost

- **Found by** an independent test of the commands. With the source killed, a sound fleet had 79 P2 violations. With it paused, each remaining record took 20 s.
- **Cause.** Every failed request was a violation, and the source was questioned only at the end, if another was available.
- **Fix.** A request without an answer is no violation. The audit starts again through the next peer, or ends with an error that names the source.
  The first version asked for the status after a failure, and an independent test showed that a pause of 27 s passed that.
- **Cost.** One lost connection restarts the audit.
- **Test.** `test_source_that_is_lost_is_left_at_once_and_causes_no_violation`.
