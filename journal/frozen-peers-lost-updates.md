# The remedy for an interrupted `recover` destroyed acknowledged updates

**Found by** an independent test of the operator's tools. After Ctrl-C and the return of the majority, the manual said to empty each frozen peer's `data/`.

**Cause.** A frozen peer adopts no round, so its updates stay deferred, and both copies are usually in its site. The freeze is in the state file alone.

**Fix.** The refusal of `recover` names the frozen peers and the remedy, as does the manual: delete only `data/state`. The peer is then fenced, and keeps its updates
and archive. Ending a freeze automatically was rejected: the peer cannot know that no other survivor has installed the recovery.

**Test.** `test_frozen_peers_keep_their_updates_through_the_remedy_that_the_refusal_names` in `tests/simulation/test_recovery_leftovers.py`.
