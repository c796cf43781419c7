# A removal lost an acknowledged update

**Found by** independent tests of the roster commands and of restores, on real processes. `members remove` exited with 0 and lost an update when:

1. the other holder was cut off after it had answered an earlier removal;
2. a holder was fenced, and no record listed it as started;
3. the other holder answered, but had been re-imaged;
4. both holders were new in a fleet past round 288, so that no record listed them.

**Cause.** The content of a silent disk was inferred from liveness records.

**Fix.** The inference is deleted. Each silent leaving box needs `--accept-update-loss`, except for one box with a positive proof:
every other peer of the staleness window answers and has lost no copy, or had lost none when it was drained and removed.
Each peer reports its own losses: a damaged update file, or an incarnation that began inside the window, whose round is in the new
file `incarnation`. A fenced store takes no copy until a quorum has registered it, so the registry shows a drained box that was wiped.

A shorter window, from when the dead box was last heard, is no proof: the box can be heard after its partner's re-image, and die before its repair ends.

**Cost.** The option is now also needed while any other member is absent, which is usual in a large fleet, and for `max_staleness`
rounds after a re-image, a move or the removal of another dead box. Boxes that never started, or died long ago, are no exception.
A wiped peer that is cut off is no second holder. The refusal names only the silent boxes, and no longer every possible owner.

**Tests.** `tests/simulation/test_removal_evidence.py`, of which 11 tests of updates fail without the fix. The tests that required
the inferred cases to need no option were deleted or now require the refusal.
