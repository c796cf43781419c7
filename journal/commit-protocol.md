# Commit protocol

## Problem
One model per round (P1), on at least 3 disks before it is announced (P2), and progress with any connected
majority (P5), at 4,000 peers, where dialling one coordinator would cost seconds of its core.

## Options rejected by the starting design
- **HEAL as published** has no commit step, so each side of a partition publishes its own round.
- **A quorum of hubs**, or any other small committee, can be dead or cut off while a majority lives.
- **Three copies, then vote.** All three can be on the minority side, and the majority is then bound to a value that
  it cannot fetch. So a vote stands for the whole model on the voter's disk.
- **Joint quorums for a roster change** can block for ever.
- **A shorter fence, a fence that a reboot erases, or a fenced peer that answers polls** each forked in its model
  check. Ours confirms all three (`model-check.md`).

## Choice: one flood out, one merged echo back
The coordinator's pulse is the phase 1 request, the roll call, the lease, the plan and, once it has a hash, the
phase 2 request. Each peer answers to the link on which the pulse came first, and answers merge on the way.

- Answers are deltas and are never retransmitted. The next pulse builds a new tree and everyone answers again. A
  repaired, persistent tree would need state and timeouts of its own.
- The same tree routes requests between peers that cannot dial each other, at no extra messages. Route discovery by
  flooding was rejected: when a hub dies, every site would flood at once.
- A ballot carries a random nonce, so a proposer needs no durable state.
- Followers rank pulses by (has a quorum, ballot). That one comparison is the lease of rule S5.
- Promise, vote, fence and ledger snapshot are one file. Separate files would save some bytes, but a partial restore
  could then pair a new ledger with an old promise.

## The start-up poll is separate
Using the coordinator's roll call as the poll was the first idea. A poll needs two floods (collect the askers, then
ask), and back-to-back rounds change coordinator faster than that. So the poll has its own flood, in which the
highest id displaces the others.

## Final denials use the poll too
A 404 for an unknown member's update and a 422 for a future base round are final, so they need a ledger that is at least as new as the request.
Release 0.2.3 gave both wrongly (simulated).

| evidence of a current ledger | result |
| --- | --- |
| A quorum was heard recently (0.2.3, for the 422) | Wrong for a round that committed after a cut, until the peer noticed the cut. |
| A pulse whose promises are younger than the request (0.2.3, for the 404) | The age leaves out the transit time. With 4 s of delay towards the peer, 4 of 4 requests got a wrong 404. |
| The same with a margin, or several pulses | Not built: no margin bounds a queue. |
| A poll, then wait for its `committed_round` | Not enough: a coordinator can announce a round and be cut off while all others have only voted. |
| **Chosen:** a poll, then wait for its `highest_round` | No clock is involved, and no message changes. The answer is 503 if this takes over a failure timeout. |

The poll has a nonce of its own, so the peer stays a voter. It floods the fleet, so a peer requests at most one per heartbeat. A base round that is one
ahead, the usual race, first waits a heartbeat for the commit.

## What failed
| fault | how it was found | fix |
| --- | --- | --- |
| A finished poll with a high id and a running poll with a low id displaced each other for ever: over 100,000 messages a second per peer, and no more commits. | 2 of 35 real-process tests; my first 200-peer run hung at a load average of 690. | Remember the latest sequence number of each poll. |
| An unused bundle that turned out to be wiped took H from a poll that could include its own answer. | Reading the code against the model. | Poll again after the fence. |
| H ignored the ledger that the answers were counted against. | The model check. It needs a roster change. | H is at least that ledger's round. |
| A wiped peer whose H was a round with votes but no commit stayed silent for the whole collect timeout (P4). | 1 simulator seed in 10,000. | Its report asks the coordinator to close the round. |
| An unused bundle voted again, although a record that others had voted for listed it as started. | 1 seed in 10,000. | Poll answers carry the started peers of the voted record. |
| Round 2 always took a second longer. | A simulated timeline. Peers still fetching round 1 began the delay of rule S8 and sat it out. | The delay ends when its reason does. |

## Roster changes
The model check showed two duties that come with them: a fenced peer polls again when it learns of a newer roster, and
peers of the new roster keep the staged model until the round is decided. `membership.md` has the design.
