# Independent test of the order of recoveries

[The design](epochs.md) was tried as a new user would: real processes, the commands and the HTTP API, for 30 minutes.

## Method
Every peer submitted a known delta in each round. After a scenario, a script recomputed every model from the included updates, compared every reported record with the final history, looked up the
acknowledged updates, and ran `audit --all`. In the last third, each delta depended on its base record, so one that was applied to another base would have changed the weights.

| scenario | runs | result |
| --- | --- | --- |
| `recover` on a live fleet with rounds of 0.05 s and two frozen members | 4 commands | No round or update lost |
| Two commands at once from two admin directories, while a peer is killed or paused | 20 pairs | No round or update lost. Some pairs left the fleet frozen until the command was repeated |
| Random subsets of the peers, with recoveries, interruptions, wipes, copies and damaged state files | 32 | Each ended in one working fleet |
| A fork, an interrupted command, and a command for either branch | 6 | Correct |
| Kills while rounds are moved aside, and a file named `data/abandoned` | 2 | No abandoned model served |
| A mistaken recovery of 11 peers that adds peers and prunes; trainers and a 0.3.0 `Client` through a correction | 1 each | Correct |
| Stores that 0.3.0 had frozen, with a read-only admin directory | 2 | Correct, with a warning |
| Stores that 0.3.0 had halted; a suspended fleet with a wiped and a damaged store | 2; 6 | The first find below, and correct after its fix |

## Finds
- **The correction of a mistaken recovery was refused** while its peers ran, unless the suspended peers that were *intact* formed a quorum. A halt by 0.3.0 is a fence, so that affected the fleets that the design was meant to rescue. The refusal
  sent the operator to the mistaken peers. Any quorum now suffices, since it removes nobody. The simulator hid this, because its operator stops the other boxes after a refusal.
- **A peer that only an abandoned history had enrolled** said for ever that it would rejoin. Members send it no denial, since its id may belong to a later roster. The message now names both cases.
- Not changed: the peers of the abandoned recovery learn of the correction up to 10 s late, since a locked-out peer gets one lingering connection in that time.

## The changed checks
The five expected failures of d82807d fail there, and the inverted tests assert the accepted cost. Four checks were weaker than they looked:

| check | weakness | now |
| --- | --- | --- |
| `fencing` in the promise check | A halt was a violation, but a suspension only if it was a freeze | Any suspension needs a recovery |
| The held updates after a corrected recovery | The list was empty in one of two cases | It covers every member, and must not be empty |
| Seeds with recoveries | They caught three planted bugs within 4 seeds. With the moving aside of rounds deleted, 12 of 12 passed | The operator also corrects a mistake, and the sixth seed fails. Without a planted bug, 20 of 20 pass |
| `spec/epochs.pml` | It lacked `frozen_peers` | It has the source's rule, and a frozen peer whose report is lost. No error in 6 configurations |

## What could not be deleted
By reading, the remaining special cases are still needed. The timeline comparisons in `_may_adopt` and `is_compatible` protect rounds from before the ancestry list. The refusals of a kept proposal protect stores that 0.3.0 left in the
middle of an installation. The freeze order's round limit stops the replay of an order that never took effect.
