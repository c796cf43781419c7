# Full disks

Five real peers of 0.2.4, each on a tmpfs of 200 models, stalled at round 191 to 193 with 160 to 384 KiB free: less than one model. `prune` needed a
commit, a commit needed a model's space, and all 200 rounds were inside the staleness window anyway.

## What a fleet without archive space does

| option | why not |
| --- | --- |
| Drop the oldest rounds | Breaks P2. |
| Commit empty rounds, whose model is a hard link | The staleness window counts rounds, so every acknowledged update expires. |
| Refuse the vote on a full disk | A prune needs those votes. One small disk would also cost a voter. |
| Stop when a quorum is full | 11 small disks would stop a fleet whose other 9 have space. |
| **Open no round while fewer peers have space than a round needs holders, except for an operator's change** | Chosen. The round number stands still, so nothing expires, and the working space stays free. |

The coordinator decides from one flag in the roll call, before the first plan, so no slices or batches are written meanwhile. A value that phase 1
reports is still proposed again. Free space is measured after every round, since a measurement every 2 heartbeats misses 16 back-to-back rounds of 50 ms.
Substitutes come from 64 ring neighbours, so a larger fleet stops when under a quarter of its peers has space.

## A prune without a free byte

| option | why not |
| --- | --- |
| A ballast file, deleted for the commit | A store of 0.2.4 has none, and cannot make one. Another program takes the space as soon as it is freed. |
| Commit the prune in a round that links the previous model | The state file and the record still need blocks, and a value that was already voted for must commit first. |
| **Flood the signed change. A peer without working space deletes the named models before the commit** | Chosen. Deletion needs the operator's consent, not agreement. |

Only a peer with room for fewer than 8 rounds does so, and only until it has that room. A fleet that stopped by the rule above has about 16, so there a
prune that fails has deleted nothing.

The same five peers, upgraded in their stalled state, committed `prune --keep 20` in 1.6 s (the whole command, one run), after deleting 8 to 10 models each in advance.
They were 50 rounds further 6 s later, and `audit --all` passed.

Two things failed first:

- The upgraded peers hung at their start, because the migration of a held update wrote a second copy of it. It now rewrites the file in place.
- An order stayed valid as long as its change, which is 12,000 back-to-back rounds. In simulator seed 44 the operator gave up, and a round stayed at 4 copies. An order now
  ends 10 failure timeouts after the operator's last request.

## Updates that take the space for voting

The working space assumes the site's tree, in which a relay holds 8 updates. When a partition cuts off the top of the tree, all other peers of the site fall
back to the same peer. In simulator seeds 10400065 and 10403924 (one site of 40 and of 46 peers), such a peer held 19 to 33 updates and 11 to 28 sums, and could
write neither its state file nor a candidate. Its side was exactly a quorum. Only a commit removes updates, so the stall lasted as long as the partition.

| option | why not |
| --- | --- |
| Count such a peer as unhealthy in the checker | Its disk had the documented working space, and nothing but the peer itself had filled it. |
| Add twice the largest site to the working space | No size is a bound: a peer may hold updates of every round of the staleness window. |
| Limit the number of updates that a peer holds | It would also refuse them on a disk with space. |
| **Refuse a write of an update or a sum that would leave less than 3 rounds free** | Chosen. A sender already tries the next holder after `ENOSPC`. It costs one `statvfs` per piece. |

In the scripted case (11 live peers of 20, a disk of 12 models), no round committed in 90 s before. Now the next round has all 11 updates.
The first version had one limit for all vectors. The holder then voted, but could write neither its own update nor the sum of those that it held. Received vectors
now leave space for both.

## The staleness window

An update is a delta, so including it needs no base model, and its state needs only records. A prune therefore keeps the records of the window, on the same
holders and under the same repair. Their number follows from the roster log, and is 0 for every prune that 0.2.4 allowed, so old roster digests are unchanged.
They stay until the next prune. Deleting them as the window moves would turn an update's `expired` into 410 one round later.
