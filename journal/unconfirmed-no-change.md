# A cut-off peer reported that the roster already had the values

**Found by** an independent test of the roster commands: `members update` through an isolated peer exited with 0, and the fleet kept another value.

**Cause.** The command compared with the asked peer's ledger, which needs no quorum. "Nothing to prune" had the same mistake.

**Fix.** Both first have the peer confirm its roster version with a quorum read. **Cost:** one quorum read per command that changes nothing.

**Test.** `test_peer_without_a_quorum_does_not_confirm_that_the_roster_has_the_values` in `tests/cluster/test_members.py`.
