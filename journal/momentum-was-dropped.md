# The momentum was dropped, or never ended

**Found by** a review and an independent test.

| trigger | effect | cause |
| --- | --- | --- |
| An `exact` fleet restarts, even one box at a time | `is_momentum_lost` | Only a small delta was stored. The last change was in memory |
| A `compact` fleet restarts after 128 empty rounds | The same | The file was kept only for catch-ups, and served only as part of an unbroken ancestry |
| A hub that lacks the change has a congested link | The same, although every other peer has it | A timeout counted as "does not have it" |
| A tensor is frozen | In `compact`, 32 bits per weight from about round 255, for ever | A change below the smallest step is sent raw, and 0.9 times a subnormal number can round to itself |

**Fix.**

- With momentum, a peer stores each delta before it reports its model, so a quorum has it before the commit. The file stays while it is `Ledger.last_change`, and is served by its hash.
  A failed write is repeated at each commit. That also stores the delta of the round that turns the momentum on.
- Only refusals show a loss: those of a quorum, or of 32 peers. Until then the hub goes on searching, and the coordinator's progress rule replaces it.
- Where the mean is 0, a subnormal change becomes 0. In `compact`, so does a piece that is too small to round, at an RMS of about 4e-15.

**Rejected.** The coordinator could blame a hub if another has finished with momentum. That depends on the order of the answers, and never ends if one chunk is damaged everywhere.
Clearing at 4e-15 in `exact` too would break its formula for float64. So a frozen float32 tensor is still sent there for about 770 rounds at a momentum of 0.9.

**Elsewhere.** The other searches that conclude from silence are the archive's and the one for an update's copies. They answer 503 or `deferred`, and drop nothing.

**Cost.** In `exact` with momentum, one further write of a vector per peer and round, before the vote, and two vectors of disk space. It never takes the space that voting needs.
The first round after an upgrade of an `exact` fleet still loses the momentum, which the earlier release did not store.

**Tests.** `tests/simulation/test_server_step.py` and `tests/unit/core/test_momentum_decay.py`. The simulator's checker no longer excuses a loss, unless a disk was wiped, full or faulty, or members were added.
