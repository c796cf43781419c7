# A destroyed store fenced its successor

**Found by** simulator seed 700001506 with 5 peers, as a fence of an undamaged store.

**Cause.** A peer was wiped twice. Only one other peer learned the first store's incarnation, and the second store drew the same number with lower random bits.
When the first spread, the second store was fenced once more. It cannot tell a destroyed store from a running copy, so that fence is required.

**Change.** Only in the simulator: a host does not count as intact while a destroyed store of it, which was never activated, has a higher incarnation.

**Test.** `test_store_that_a_destroyed_one_may_supersede_is_not_intact`.
