# From the announcement to the commit

## Problem
With [10,000 peers and 1 MB](where-the-time-goes.md#10000-peers-with-1-mb), a heartbeat reached the median peer in 0.1 s. But the delta took 1.0 s, and the median vote came 0.7 s after the first.
Both are pulled hop by hop: an offer, a request and a response, and for the delta a handshake too. The record has 413 KB at that size.

## Changes
Simulated: 314 peers in 157 sites, 14 hubs, a delta of 100 KB, and 8 ms added to every frame for busy machines. One seed, rounds 2 to 5. Each row adds to the one above.

| change | median peer has the model, s after the announcement | from the proposal to the commit, s |
| --- | --- | --- |
| Before | 0.37, 0.30, 0.30, 0.26 | 0.39, 0.36, 0.36, 0.29 |
| 1. The record's template spreads with the delta, and the proposal is a patch of it | 0.37, 0.30, 0.31, 0.25 | 0.20, 0.18, 0.17, 0.17 |
| 2. An importer dials its upstream when the round opens | 0.27, 0.53, 0.23, 0.20 | 0.21, 0.32, 0.17, 0.14 |
| 3. A peer that loses its parent in the heartbeat tree tells its neighbours | 0.25, 0.22, 0.22, 0.21 | 0.17, 0.16, 0.15, 0.13 |

1. The template has the batches, the candidate delta and a first version of the report. Peers pull it like a record, once per site. The heartbeat with the proposal carries the record as a Zstandard frame
   with the template as its dictionary. A peer accepts the result only if it has the proposed hash, so no rule of voting changed. Without a template, it pulls either one as before.
2. By itself this made one round slower: the new link retires an old one, which may be an edge of the tree. The subtree then got the next heartbeat from a lazy link, 0.3 to 0.6 s late.
3. That also happened before, at each redraw of a link and between the announcement and the proposal.

A successor now takes the round's inputs from the template, so the coordinator no longer sends them to 8 hubs. In a large plan, a shard that was finished before the cross-check is not requested again,
which saves a round trip and one request per hub. Neither was timed alone.

On separate machines, 4,000 peers with 80 MB then took 2.6 s from the announcement to the median peer's result, against 3.5 s (commit `50254433`, one run, with other changes).

## A late download delays the next round
The next round waits for the update of every peer that was live, so the slowest download is on its critical path. A log of each download older than 0.6 s showed these causes.

| cause | change | by itself, simulated |
| --- | --- | --- |
| A site that the latest record lacked had no position in the importers' forest. It dialled a source only a second after the commit | It is a leaf of the forest | With the next row, on 164 peers with 30% unpowered at three points of a round: the worst round after their return fell from 3.1, 2.8 and 2.9 s to 1.6, 1.5 and 1.6 s, where a usual round takes 1.5 s |
| A gateway with many inbound links dials one link, so any redraw retired the link to its upstream | That link is extra until the commit | Not timed alone. One redraw in 120 s predicts 7 of 300 sites in a download of 3 s, and 4,000 real peers had 2 to 14 late sites per round |
| One box of 63 had its delta 5.0 s after the rest of its site, which is one request timeout. I do not know why the request hung | After a fifth of the timeout, a much faster neighbour in the site may be asked too | With one hung request, 5.0 s to under 2 s |

Real processes: `failover-sites` with 64 peers, beside `failover` on an otherwise idle VM, in three alternated runs. Other changes lie between the two commits. All runs passed the checker.

| seconds | `c853500a` | `e9e0079e` | on a loaded machine, shortly before `e9e0079e` |
| --- | --- | --- | --- |
| The partition's round | 8.7, 9.0, 6.8 | 8.8, 6.4, 6.1 | 6.7, 6.2, 6.2 |
| The worst of the next three | 5.3, 5.5, 5.7 | 5.3, 5.2, 5.8 | 9.7, 5.0, 5.5 |
| The kill's round | 8.9, 5.9, 6.4 | 8.9, 8.1, 7.8 | 6.8, 6.7, 7.3 |
| The worst after the return | 6.0, 5.3, 6.0 | 5.1, 5.5, 5.0 | 6.8, 5.1, 5.4 |

**The kill's round shows no gain, and its median is worse.** The ranges overlap, and I did not trace it. The 11.8 to 13.5 s that an older commit needed after the return had gone before this work.

## What the records of the real F3 rounds show
| fleet | seconds | cause | outcome |
| --- | --- | --- | --- |
| 10,000 x 1 MB, the fault's round | 2.7, 1.7 and 1.4 | The power failed just at the close: detection, the resend, and a second reduction | Unchanged |
| The same, after the return | 5.7 in Reduce | Two reductions, with no hub replaced between them. So a former hub probably failed to give its partial sum | Not reproduced |
| 4,000 x 80 MB, the fault's round | 5.8 and 15 | Detection took about the failure timeout, probably since busy hubs had raised the backoff. Seven new hubs then received their shards | Unchanged |
| The same, after the return | 10 in Reduce | About 300 batches had an older base round, so each hub decoded them twice | A hub keeps [one running sum per base round](relay-costs.md) |
| Both, the catch-up | up to 17 | Starting the processes, at 125 per machine | Unchanged |

## Work per peer that grew with the fleet
In the profile of 10,000 real peers, `make_bitmap` had 6% of all samples: each shift copied the bitmap, and every peer builds three for each record. With NumPy for long lists, and a flat iterator over the batches,
decoding and indexing one record take 5.9 to 8.2 ms instead of 11.1 to 13.1 at 10,000 peers, and 2.4 to 3.1 instead of 3.6 to 4.8 at 4,000 (three alternated runs, CPU time).

## What the new timing exposed
| test | cause | change | failing seeds, before and after |
| --- | --- | --- | --- |
| A peer returns to a fleet of 24 with 18 live ones | The fleet counted as small, so the round waited for that peer | The number of members decides | 5 and 0 of 8; 4 before any of this work |
| `slow-coordinator-is-not-elected-again` | A coordinator at 0.1 Mbit/s was now replaced as silent, which had no penalty | It withdraws if it has received the suspicion | 5 and 1 of 6; none before this work |
| `coordinator-at-128-kbit-in-20-s-rounds` | Replies for a replaced candidate delta filled its uplink for a minute | The readers reset those connections | 1 and 0 of 8 |
| A site of 12 at 0.4 Mbit/s | A first window of 256 KiB took 6 s, so further peers began to import other rounds | The first window is at most 2 s of the stated rate | 2 of 6, and 0 of 8; 1 of 6 before this work |

## Not built
- **Pushing a small delta down the heartbeat tree.** It would enter a site on up to six links, and would gain nothing at 80 MB.
- **No patch for a small record.** It changed no byte in the one slow-link test that I suspected.
- **Hubs that ping each other in a ring.** Pings are most of the coordinator's messages, at 4 per hub and second, and this would make them constant. It needs a further request to report a suspicion.
- **Slower cycles in the next election.** Caches are 45% of a gateway's messages, but an estimated 7% of the CPU.
- **Proposing before a quorum has the model** would overlap more, but a vote could then bind a round to a model that only a slow peer has.
- **Spreading the final record early.** Its report would lack the dissemination, and its bitmaps would be older.
