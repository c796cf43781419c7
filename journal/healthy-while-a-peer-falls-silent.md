# `status` said `healthy` just after a peer with a problem fell silent

**Found by** an independent test of the monitoring: for 3 to 4 s after a peer with a trainer error was paused.

**Cause.** A notice lasted 1.5 heartbeats, and its peer counted as heard for the whole failure timeout.

**Fix.** The notices of a peer without a recent response last as long. That covers every condition. **Cost.** None.

**Test.** `test_problem_of_a_peer_that_falls_silent_is_named_until_it_is_unreachable`
