# Independent test of founding, `start` and moves

The [rules for copied directories](copies-grant-no-vote.md) were tried as a new user would, for 30 minutes, on fleets of 3 to 15 real processes under
load. Each run that continued compared every peer's weights with the acknowledged updates, and every record hash with those reported before.

## What was tried
| runs | result |
| --- | --- |
| 30 scenarios: wrong clocks on a box or at `init`, concurrent and killed `start` commands, wipes, re-images, swaps after `recover`, and 11 upgrades from 0.3.0 | The finds below |
| 302 random moves, swaps, hard-link restores, re-images, wipes and recoveries in 8 fleets, with 1,181 rounds and 5,875 updates | No fork, loss or stall |
| 197 simulated recovery seeds with a further fault that moves every store and swaps one | No violation. The fault is not in the random runs, since it would change the fixed seeds |
| The promise check's `founding` and `recover_new_peers`, twice | Pass, after a pattern no longer matched symbol files |

## Finds
| find | fix |
| --- | --- |
| **A fork by the upgrade.** The sources of a finished move start under 0.3.0, which gives each state file an identity and waits. The upgrade dropped `is_moved`, so they voted, and rounds 5 to 7 got second hashes | The migration fences such a store |
| **A forgotten promise** (simulated). A recovery ends the fence of a copy. The original returns before the copy is registered, and promises. The copy returns as a voter | The signed recovery lists the frozen peers, and any other store of theirs is fenced until the next commit |
| The first version of that fix missed a copy whose answer to the freeze was lost, or that missed a second recovery | Only the latest recovery ends a fence, and only if it lists the peer |
| A copy that registered late was fenced only if it had restarted (simulated) | The rule also holds in a running process |
| `start` through a new peer that had reached no survivor said that the fleet had already started | It names the cause |
| An admin directory of 0.3.0 has no record. With the first roster wiped and the later members off, `start` founds a second fleet | None: this is the stated assumption. The upgrade steps now run `start` once, which writes the record |

Fencing every store that misses a recovery would need no signed field, but a returning member could then not complete a quorum.

## The changed checks
Of the tests in five changed files, 26 fail on 0.3.0. Reverting single rules fails their tests, with one exception: the check that a copy votes only after the
sync of its archive ran in a fleet of 3, in which a copy never votes. It now has a test that can fail. The activation had lost its mutation, and has `EARLY_ACTIVATION`.
The other checks are as strict, or belong to deleted rules. A second founding on the first day now stops both branches, by design.

## What else could be deleted
Nothing without a cost. `spec/stores.pml` forgets a vote without incarnations (`COPY_KEEPS_INCARNATION`) or claim ids (`SHARED_CLAIM_ID`), which serve re-images too.
With permanent claim ids and no activation bit it has no violation in 115,206 states, but every quorum read would carry 32 KB more at 4,000 peers (computed).
