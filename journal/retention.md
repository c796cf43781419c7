# Pruning, placement under roster changes, and low disks

## Pruning

The watermark is a field of the signed roster, so a peer that was off learns it with the ledger, and needs no message of its own.

- **Records go with their models**, outside the staleness window. Keeping the records would keep every update's state, for roughly a five-hundredth of the space at 4,000
  peers and 80 MB. But it needs a second kind of archive copy with its own repair, and the round routes must answer 410 anyway.
- **An update's state is then 410, not `expired`.** The scan for a settled key ends in `expired` when no record lists it. Skipping pruned records
  would have reported committed updates as rejected.
- **Up to 0.2.4 the staleness window could not be pruned.** See [full disks](archive-space.md) for why it now can.
- **A peer keeps the round that it holds**, even if pruned, until it has a later one. Otherwise a restart before catching up would fence it.

## Placement

This is the ring of 0.2.x. [Its load limit, and the repair rules](archive-repair.md), came later.

A round entered the ring at `hash % peer_count`, so one added peer would have moved nearly every copy: 10 GB per box and year.

| option | result |
| --- | --- |
| Enter at the round's hash on a ring of hashed ids | Few moves, but a peer's share is the sum of 5 exponential arcs: by calculation over 3 times the mean on the fullest of 4,000. It also moves every existing archive once. |
| **Jump hashing over all ids ever issued, with the old entry point for the first roster's ids** | Chosen. Even shares, and existing copies stay. A removal moves only the removed peer's copies. Adding 4 peers to 40 moves less than twice their share. |

The old argument for safe deletion was that the best holders never see a reason to delete. It fails once peers disagree on the ranking, as they do
with two rosters or with low disks: A deletes on the word of B while B deletes on the word of A. The rule is now that a peer which confirms a copy
cancels its own pending deletion of it. Among the peers that delete a round, the one that asked last was then confirmed by 5 that keep it.

## The stuck watermark

`archived_round_count` advanced only over consecutive confirmed rounds. After one lost round, every peer kept every later round for ever.

Skipping the round would make a returning peer delete what may be the only copy. Declaring it lost needs a search and a new report. Instead, the
coordinator passes over any round that is unconfirmed after 16 rounds and lists it in the record, and a listed round is not deleted. Nobody has to decide
whether it is lost. Searches for it back off, since each asks the whole fleet.

## Low disks

| option | why not |
| --- | --- |
| A low peer refuses to be a holder | It gives up everything, is no longer low, and gets everything back. |
| The same with hysteresis | One box moves its whole archive onto 5 neighbours, whose disks are probably as full. |
| A set of declined rounds per peer | Each neighbour must probe every round. |
| **One number: the peer holds only rounds below a limit** | Chosen. It gives up just enough of its newest copies, and needs no stored state. |

If too few nearby peers have space, the low peer is asked again and accepts unless it is [full](archive-space.md): 5 copies matter more than the reserve. The simulation with 2, 6 and 9 low
disks of 9 never sees fewer than 5 copies.

The reserve is not configurable. It follows the model's size, and a percentage of the disk would be wrong on a disk that other programs share.

## Reading the archive through a slow link

One `slow_link_1mbit` run listed 4 holders for a round. The guess was a copy without a substitute, and 70 s of retries. Neither was seen in 16 traced runs.

The checker's audit includes the slow peer only if that has just caught up, as in 1 of 8 runs. It then asks that peer for about 20 models of 6.4 s each.
Four concurrent fetches filled the link's queue, and in one run a healthy holder's `VerifyRound` timed out there. A model request could also wait 30 s for a slot
and then share the link for 30 s. That outlasts the audit's deadline, so a short list of holders is not requested again. The fetches also took the slots of models on the peer's own disk.

Fetches now have 2 slots of their own, and a verification has two request timeouts. The table has 8 runs per row with real processes on an overloaded machine,
with the audit delayed until it included the slow peer. The two changes were measured only together, and each has a test.

| | slowest model request of a run, s | slowest holders request of a run, s | verifications that timed out |
| --- | --- | --- | --- |
| 0.2.3 | 54 to 60 | 3.4 to 7.9 | 1 |
| Now | 39 to 47 | 2.0 to 2.6, once 6.0 | 0 |

The audit still takes about 60 s, since the link carries models for all of that time.
