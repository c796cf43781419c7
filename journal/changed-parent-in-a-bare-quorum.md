# One flipped bit stalled a round of a bare quorum

**Found by** an independent test, with real processes. Exactly a quorum ran, and one bit of the cached model flipped in one peer's memory between two rounds.
The next round took 80 s instead of 15 s, and the peer was never named. No wrong model committed.

**Cause.** [delta-spread.md](delta-spread.md) removed the check of the cached parent before the addition, since a quorum compares the results. That needs a spare peer.
Without one, no result has a quorum, so there is no proposal to compare with, and the coordinator waits for the stall timeout.
Under the next ballot the peer read its parent from disk, and replaced its result without a report.

**Fix.**
- The cached parent is verified if the last record's live peers are at most a quorum. The peer then rebuilds it from its files, and the round is not delayed.
- A peer whose second evaluation of a delta gives another model reports its own fault.

**Not chosen.** Verifying always puts a hash of the model between each announcement and commit. A new plan as soon as no reported result can reach a quorum covers more,
but a peer that always computes wrongly would then cause a loop of plans, which needs its own limit.

**What remains.** If a bit flips, and the last spare peer fails in the same round, that round still waits for the stall timeout. The peer is then named.

**Cost.** One BLAKE3 pass over the model per round, only in a fleet without a spare peer.

**Tests.** tests/simulation/test_changed_parent.py: 80 s before, and under 20 s after (simulated).

## A fault that no longer reached the product
CI found that `test_wrong_result_is_not_committed[coordinator-chunk digest-5]` waited in vain for a report. Its fault was in `compute_block_digests`, which
the incremental hasher does not call, so the coordinator computed correctly. The fault is now in both, and the test's assertions are unchanged.
