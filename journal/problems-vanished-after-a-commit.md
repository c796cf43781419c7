# `status` was healthy for a second after each commit, despite a problem

- **Found by** an independent test of monitoring with an fsync of 300 ms: 172 of 857 answers omitted an expired update, and so did the list of rejected updates.
- **Cause.** Half a heartbeat after a commit, the record's peers counted as heard although their answers, which carry the notices, had not arrived.
- **Fix.** The answer waits for them for as long as it already did for peers that the record omits.
- **Cost.** Up to 2 heartbeats for a request after a commit, if a peer is slow or has just stopped.
- **Test.** `test_problem_of_a_peer_is_reported_across_commits_with_slow_disks`.
