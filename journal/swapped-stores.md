# Two stores that are swapped during their registration both vote (open)

**Found by** reading the fix of [the first registration](first-registration.md), and reproduced in the simulator with 5 peers:

1. A new peer claims store A and stops before it registers. A is set aside with its inodes.
2. The box is re-imaged. Store B registers, saves its activation, and stops before it announces that. B is set aside too.
3. A returns, saves and registers its activation, and gives a promise.
4. B returns, and is a voter without that promise.

If B stops before it saves its activation, it is fenced in step 4. The test shows the forgotten promise, not a fork.

**Cause.** Both stores have incarnation 0, and the activation is one bit per peer, so B takes the bit of A for its own.

**No fix was implemented.** Two were considered:

| option | obstacle |
| --- | --- |
| Fence a store that meets its bit without having saved that it is registered | A single store that loses power just after its announcement has the same files and gets the same answers. One power loss during founding would fence every peer. |
| Register a random identifier with each activation | It tells the stores apart, but changes the store and wire formats, and replaces a bitmap of 500 bytes with 4,000 entries in the largest fleet. |

**Test.** `test_store_that_was_swapped_twice_during_its_registration_does_not_vote`, whose case `True` is expected to fail.
