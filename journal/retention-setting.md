# Retention as a setting

## Problem

Only `hubfleet prune` removed rounds, so a cron job held the admin key, and it deleted the learning curve with the models.

## Options

| option | why not |
| --- | --- |
| The coordinator raises `pruned_round_count` | That is roster state, so each round would be a roster version. One limit cannot spare a pin or every K-th round |
| A watermark in each record | A second source of truth, and the same limit |
| **A function of the roster and the round number** | Chosen. `Ledger.is_pruned` needs no message and no new field of the record |

An expired round is in the state that a prune already had for the staleness window: a record with 5 copies, no model and no symbols. So the
repair, the hand-over and the recovery needed only the new predicate.

The function must never turn false again, or the archive would search the fleet for a deleted model. A change of the settings therefore appends
the limit that the old ones had reached to `Roster.expiries`, and a pin is refused for an expired round.

## Wrong guess

The first version spared only the current pins. After `--keep-rounds 0`, an `unpin` then deleted that round under the old limit. The simulator's
independent definition showed the difference, and an `Expiry` now keeps the pins of its time.
