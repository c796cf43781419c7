# Two stores that were swapped during their registration both voted

**Found by** reading the fix of [the first registration](first-registration.md), and reproduced in the simulator with 5 peers:

1. A new peer claims store A and stops before it registers. A is set aside with its inodes.
2. The box is re-imaged. Store B registers, saves its activation, and stops before it announces that. B is set aside too.
3. A returns, saves and registers its activation, and gives a promise.
4. B returns, and is a voter without that promise.

If B stops before it saves its activation, it is fenced in step 4. The test shows the forgotten promise, not a fork.

**Cause.** Both stores have incarnation 0, and the activation is one bit per peer, so B takes the bit of A for its own.

**Fix.** At most one store is activated for each incarnation number. A store of incarnation 0 saves a random **claim id**, and registers it before its activation.
Two different ids merge into a conflict, and an inactive store that meets any id but its own is fenced. So A is fenced in step 3, and its new incarnation fences B.
The activation's bit replaces the id in the registry.

| rejected option | reason |
| --- | --- |
| Fence a store that meets its bit without having saved that it is registered | A single store that loses power just after its announcement has the same files. One power loss during founding would fence every peer. |
| Keep an identifier with each activation | 4,000 entries in every quorum read for good. It is only needed before the activation. |
| A store that restarts between its claim and its activation draws an incarnation | It misses paused processes, and two migrated stores. |
| Merge claim ids by their maximum | A's own announcement then hides B's. |

**The same mistake elsewhere.** Writing spec/stores.pml showed four more ways to forget a vote. The first two were reproduced in the simulator.

| sequence | fix |
| --- | --- |
| A moved store that was never activated draws an incarnation and stops. Its twin is activated and votes. | The store keeps its claim id until its first activation. |
| A destination's incarnation reaches one peer. The source draws a lower one, votes and stops. The higher one spreads, and the destination returns. | The registry keeps the displaced incarnation. |
| The destination of an interrupted move is prepared again, so its copies share an incarnation. | `prepare-move` refuses it. |
| A moved store draws number n + 1 and stops. A fenced store of number n is activated and votes. Spin found this in the first version of the fix. | A fenced store with a sibling draws again. |

**Cost.** Two fields in the registry and one in the state file, within store format 4 and wire protocol 4. While 4,000 peers first start or migrate, the registry has up to
32 KB more (computed). The first start of a migrated store takes a further generation. A destination that was stopped before its registration must start once before it is moved again.

**Tests.** spec/stores.pml with its six mutations, and in tests/simulation/test_registration.py
`test_store_that_was_swapped_twice_during_its_registration_does_not_vote` and the four tests after it.
