# The new peers of a recovery waited for every survivor

**Found by** an independent test of `recover --inventory` on real processes. With 2 survivors and 3 new peers, one survivor was off, or had been moved, when the new ones
started. A quorum ran, and nothing committed.

**Cause.** An unused directory may be a re-imaged one. The first registration needed any one survivor, so only all survivors together knew whether it had started.

**Fix.** The first registration and the claim each need a majority of the survivors, and the lowest id breaks a tie. Any two such sets intersect.
That result serves only unused stores: a moved survivor may be a copy from before its write of the registry.

**The rest cannot be fixed.** Suppose that the new peers start with one set of survivors, and commit. Re-image them, switch that set off, and start the other survivors.
If those sufficed too, the same round would be committed again. So of a set and its complement at most one can suffice, and now exactly one does.
A moved survivor counts as absent, since an old copy of its directory has the same files.

**Model.** spec/founding.pml with 2 survivors and 2 new peers is safe. The mutations `ONE_SPONSOR_SUFFICES` and `ONE_SPONSOR_REGISTERS` fork.
It has no moved survivor: an earlier search of that with 4 peers did not finish in 400 s.

**Cost.** If that majority fails after the claims and before the first activation, the fleet waits, where any survivor used to suffice. This rule was first rejected for that reason,
when the condition lasted until the [first vote](joined-peers-waited-for-a-survivor.md). `recover` now accepts that state, in which it used to answer that the fleet needs no recovery.
A quorum read's result has one more byte, in wire protocol 6.

**Tests.** tests/cluster/test_recovery_with_new_peers.py. `test_new_peers_of_a_recovery_start_without_the_first_of_two_survivors` is expected to fail.
