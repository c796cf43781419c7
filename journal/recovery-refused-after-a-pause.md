# `recover` was refused after a survivor's pause

- **Found by** `test_survivor_that_misses_one_request_timeout_is_not_listed_as_lost`, once the timing of rounds had changed. 1 of 12 seeds shows the cause.
- **Cause.** A survivor was paused as the majority died, and resumed 7.5 s into the survey. It forwarded the last heartbeat, which counts as quorum contact for 13 s.
  The command waited only until 19.5 s after the survey's start, and then refused because it heard a quorum.
- **Fix.** It also waits for 13 s from the survey's end.
- **Cost.** Up to 13 s, only if a quorum was heard recently.
- **Test.** That one, unchanged.
