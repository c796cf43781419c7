# Replacing the model of a running fleet

## Problem

After one bad round there was no way back, and a new class needed a new fleet. The layout came from the genesis, and every record
had to keep the model's size.

## The ledger

A `Change` names the model by SHA-256, size and format (header, statistics, ties). A rollback is the same change: the command downloads the round and
treats it as a file, so an unknown, pruned or unreachable round fails before anything is signed. A recovery whose model predates the latest replacement
signs one too, since that model can have another format.

| option for the pending updates | result |
| --- | --- |
| The coordinator rejects each as it arrives | An update of another size can no longer travel, and each needs an entry in a record |
| Empty the settled keys | After a prune, nothing shows whether a key was settled before |
| **One number in `SettledKeys` closes all lower base rounds** | Chosen. The bitmaps and lists stay, so a box that returns after a prune gets `model_replaced` without reading a record |

A late update whose shapes fit gets 202 and that state. A 422 would end every `Client` loop that was training during a rollback.
The history of the update limits starts again, as in round 1, since norms of another model say nothing.

## Rule S3, and the only copy

The model is the round's candidate in place of a delta, and the submitting peer is the root of the import forest. So the record is proposed only after a
quorum has stored the model, and Paxos is unchanged. Until then the ballot can drop the change: after one failure timeout without progress if that peer is
silent, and otherwise after the stall timeout. Any peer that has the hash under another round reads it from its own disk, so a rollback also starts at the 5 replicas.

Simulated, 80 MB, 17 peers in 10 sites, 6 of them at 10 and 50 Mbit/s, 300 s period: every stable path had the rollback after 15.2 s through a fast
site, and 15.5 s through a slow one. The downlink alone needs 12.8 s. With 6 sites the figure was 3 to 10 s, and meant nothing: 5 of them were replicas.
With 134 peers in 20 sites (one run each), a rollback through a slow site took 34 s, and a new file through a fast site 35 s, restarts included. A new file through a
10 Mbit/s uplink, which needs 64 s, had no quorum after 90 s. On 6 real processes on loopback and a busy machine, a rollback of 80 MB took 6 s, and 12 to 14 s with another format.

I expected the stall timeout to cover a model that fits no disk. It did not, within 300 s: a failed write is a storage error, which withdraws the peer's vote.
And a model that fits once but not 16 times would commit and then stop the fleet. So a larger model is refused unless a quorum has its working space.

## One layout per process

The layout is captured by some twenty components. Rather than swap it, a peer restarts its components, as it does after a recovery.

| option | result |
| --- | --- |
| Adopt the ledger, save the state file, restart | Until the write ends, which on a failed disk is never, the old layout would meet vectors of the new one |
| **Never adopt it: end the `Peer`, and pass the ledger to the next one** | Chosen. It equals a crash just before the commit arrives |

A start from disk takes the same path: the first `Peer` has the provisioned format, reads the state file, and ends before it writes anything.
The whole fleet restarts within a second, so every link is dialled again. That cost was not measured above 134 simulated peers.

## Expired or replaced

A random run (seed 1540000047 with 5 to 12 peers) reported `model_replaced` for an update that had expired earlier. The search took the round by which 24 later keys must have left the window for the round
in which they did. That is only an upper bound: it misses later keys in pruned rounds, and is too high for later keys that were included late. I first blamed only the prune; the second case needs none.

| option | result |
| --- | --- |
| Start the count from the prune's lists | Not built. Keys that a deleted record settled, and that were still in the window at the prune, are in no list |
| **The replacement's record holds the lists, as a prune's does** | Chosen. One lookup answers whether the key was open. It costs under 8 bytes per peer in that one record |

`test_reason_is_the_first_event_that_closed_the_key` covers both cases on each side of the limit; 20 of its 64 cases failed before.

## Several models that do not spread

In seed 1550000561 with 5 to 12 peers, two commands in turn offered a model that nobody received, and each held the same round for the stall timeout of 65 s. A third change waited behind both.
A ballot now waits for one such model only. My first guess, that one command repeats its offer without end, was wrong: it offers once per ballot.
