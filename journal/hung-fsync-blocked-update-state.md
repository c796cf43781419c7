# A hung fsync blocked the state of an update

**Found by** an independent test of disk faults on real processes. While one peer hung in the fsync of a copy and the owner was off,
`GET /v1/updates/ID` took 60 s on every peer.

**Cause.** That peer waited for its fsync before it said whether it has a copy, and its keepalives kept the request open.

**Fix.** It waits for half a request timeout, and then answers that it has data but no copy.

**Cost.** A repair can make a third copy beside one whose fsync takes longer.

**Test.** `test_state_of_an_update_is_served_while_the_fsync_of_a_copy_hangs`.
