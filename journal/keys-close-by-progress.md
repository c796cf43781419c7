# Keys close by their owner's progress

## Problem
An acknowledged update expired 288 rounds after its base round, because the ledger forgot which keys were settled before
that. A box that was off for a day lost its update, and rounds of 12 s would have made that an hour.

Expiry was a deadline, so the round raced it: reports of expiring updates in every heartbeat, waits that a successor inherited,
a hand-over before a lower `max_staleness`, and an extension of the window for each roster change. Many entries of this journal
each repair one race, such as [this](expiry-wait-across-failovers.md) and [this](mixed-batch-in-its-last-round.md). Four known issues remained, and in some of them P3 and P5
contradict each other: an upload of 640 s cannot fit into a round of 600 s.

## Options
| option | result |
| --- | --- |
| A larger window | Still a deadline. It costs 500 bytes per round at 4,000 peers, in every state file and catch-up |
| Every settled key, for ever | 52 MB per year at that size |
| One high-water mark per owner | An update that a later one overtakes is lost (`HIGH_WATER_MARK` in [the model](../spec/README.md#keys)) |
| The owner's highest settled base rounds, without a limit at the owner | Its later updates close a pending key (`NO_LIMIT_FOR_PENDING_KEYS`) |
| The same, and the owner answers 503 | Chosen, with the two corrections below |

**A new update needs the limit too.** The first design only protected the keys that were already pending. A new update for an old base
round inside the window can have a full list of later keys from the start (`NO_LIMIT_FOR_NEW_KEY`). It gets 422, since a retry cannot help.

**The list is longer than the limit.** With 16 for both, the owner must know all its later keys, and it does not: it deletes an update's file before its
state file has that commit, and a wiped owner has forgotten its pending updates. Both expire a newly acknowledged update in the model (`NO_RESERVE`). Deleting the file
only after the state file is saved would keep a full disk full. So the list has 24 entries: 16, and the 8 updates that can be pending.
The model also shows the bound of that: two power losses that each forget a full set of keys exceed it.

## Power losses
The model had assumed one power loss, and a state file that lags by one adopted ledger. It now allows any number, and any lag.

| option | result |
| --- | --- |
| Delete an own update's file only after the state file has its commit | Not built: it keeps a full disk full |
| Truncate the file until then | Not built: after a restart it would look like a damaged update |
| Until its quorum read ends, the owner counts every later round of its ledger as a later key | Expiry in the model (`NO_LIMIT_ABOVE_STORED_ROUND`): forgotten keys can lie above the stored ledger |
| The same, and no base round is over 8 above the state file's round | Chosen. The reserve then covers the keys above the ledger |

Neither rule writes anything. The cost is a 503 from a restarted, cut-off box while an update is over 15 rounds old, and from one whose state file is over 8 rounds behind.

## Wipes and restores
The search with two wipes had passed only because its window of 1 allowed no old base round. With a window of 5 it found an expiry: each wipe forgets up to 8 keys, and the reserve covers one wipe.

| option | result |
| --- | --- |
| A larger reserve | Not built: it only raises the number of wipes |
| Every start counts the rounds up to its quorum read as later keys | Not built: any restart during 16 rounds of training would cost that update |
| A new store records the round of its first quorum read in a field | Not built: the incarnation is already drawn and saved at that moment |
| The incarnation's number is at least that round, and the rounds up to it count as later keys | Chosen. Without it, the model finds the expiry (`NO_LIMIT_AFTER_WIPE`) |

An incarnation only has to exceed its predecessor, so nothing else changes. The limit before the quorum read became the same rule: rounds with unknown keys count as later keys.
Wipes no longer use the reserve. A recovery can abandon the incarnation's round, so the count stops at the ledger's round; otherwise the latest model would be refused.

The cost is a 422 for a model from over 15 rounds before the new store rejoined, and a 503 while a restored store holds a deferred update of that age. After such a recovery, both limits of 15 rounds last until the fleet reaches that round again.

A store that keeps its incarnation cannot know that it has forgotten keys: after a deletion of its update files, or an undetected rollback. Neither can one that release 0.3.0 had replaced, whose incarnation has no round.
The reserve covers 8 such keys, unless a power loss needs it too. More can close only a key that is older than theirs, and is submitted afterwards.
The model shows that for two deletions, which the next rule fixes.

## The state file lists the keys
The cause of the deletions' expiry, and of that after power losses, is the same: the update's file was the only record of its key. The state file now lists each open own key before the acknowledgement.

| option | result |
| --- | --- |
| A write before every acknowledgement | Not built: one more fsync per peer and round, on the way of every update |
| Every write also lists the round of its ledger | Chosen. The promise for the next round is such a write, so an update for the latest model waits for none. A start must count that round as a key, since it cannot tell whether it was used |

This replaced both rules of "Power losses". The model passes with any number of deletions and power losses, and with no reserve at all; without the list it finds the expiry (`STATE_OMITS_KEYS`).
A restarted, cut-off box no longer answers 503 for an old base round. The reserve stays, for keys that a store of an earlier version has forgotten.

## An owner that cannot read its update
It would answer 503 for ever. Settling the key as `lost` needs every member's answer, which a fleet of 4,000 rarely has. Settling it
without that proof would destroy an update whose holder is off for 16 rounds, which release 0.3.0 kept for 288. So once the key holds up its owner:

| the search finds | result |
| --- | --- |
| A holder | 503 until the update is included |
| No data, and every member answers | The owner trains on. With 16 later keys settled, a record rejects it as `lost` |
| No holder, and a member is silent | The owner trains on, as a wiped one does. The key stays open for 9 more updates and one window |

Until then the client can submit the update again, so an earlier `lost` would only take that away.
The report was first sent at 15 later keys, at which an owner that has forgotten the update still takes it as a new one. It now waits until no restart can lead to a 202:
16 later keys that need no update file, and a state file 16 rounds above the key.

## Outcomes and prunes
A key in a list is known to be settled, so the search for its round runs from both ends: a late update is usually in a recent round.
For any other closed key, the search counts the owner's later keys and stops once they must have closed it. A prune deletes records in which a key was
still open. Its own record therefore carries the lists, which prove that no deleted record has settled the key.

## Cost
`SettledKeys.add` and its digest at 4,000 peers with a full window, on one core of a loaded machine:

| share of missed rounds | before | after |
| --- | --- | --- |
| 0 to 1% | 2 ms, 146 KB | 4 to 8 ms, 159 KB |
| 10% | 2 ms, 146 KB | 15 ms, 176 KB |
| 50% | 1 ms, 146 KB | 17 ms, 257 KB |

The lists are runs of consecutive base rounds. Keeping the old bitmaps and clearing bits would be smaller in a fleet without gaps, but each idle box would keep 24 of them alive.

The [proof](removal-lost-updates.md) that a silent box holds no last copy looked back one window, so it is deleted. Every leaving box that does not answer now needs `--accept-update-loss`.
A key whose owner never trains again stays `deferred` for ever if both copies are gone.

## What the deleted waits had hidden
- With `max_staleness` 0, every round waited for the slowest site. Tests of slow links relied on that to give the site a current base round, and now start on a fast link.
- Expiry was how the checkers noticed a starved update. They now report one that leaves the window although it was reachable in two rounds without faults.
- An upload of 640 s no longer expired, but had not finished after 1,200 s. It did once interrupted copies resumed, and requests that advance stopped timing out.
- Three tests failed only because their schedule changed. Before this change they failed on 11 of 12, 5 of 8 and 1 of 12 seeds:
  the restart of a hub in mid-upload, `relay-port-slow-after-acknowledgement`, and the status of a peer that falls silent.
