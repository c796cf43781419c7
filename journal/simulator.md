# The simulator

## Problem
The five promises must hold for any interleaving of crashes, partitions and disk faults. Real processes reach a
given interleaving rarely and never twice, and one default round takes 300 s. The target was 10,000 seeds of
5 to 50 peers at a few CPU seconds each, on the unchanged `Peer`.

## Choices
Only the chosen options were built, so the others have no figures.

| question | options | choice and reason |
| --- | --- | --- |
| Which process owns a callback? | One loop, with the owner in a context variable; one loop per process on a shared event queue. | One loop per process. A future already remembers its loop, so ownership cannot be lost through a copied context, and a pause is one flag. |
| What is a kill? | Cancel the tasks; never run them again. | Never run them again. Cancellation runs `finally` blocks, which SIGKILL does not. The loop keeps its tasks referenced, or the garbage collector would run those blocks at an arbitrary time. |
| How are links shared? | Max-min rates recomputed at each change; processor sharing per link. | Processor sharing, O(log n) per frame. A frame ends when every link on its path has served it. |
| How is a stall found? | Inject faults for over 600 s; hold the last faults until two commits. | Hold them. A passing seed pays two rounds, and only a stalled one runs to the real 600 s deadline. |
| How does a frame arrive rounds late? | Stall its connection; replay it on a new one. | Replay. A peer closes a silent connection after its failure timeout, so a stalled frame would not be read. |

## Cost
1,000 seeds (simulated: 12,440 rounds, 9,308 faults, 161,094 acknowledged updates, 68 hours of virtual time) took
2.64 s of CPU each on average, and 264 s on 11 cores. In a profile of a 35-peer seed, the simulator's own
functions took 26% of the time, the peers' 48%, and built-ins and libraries the rest. So even a free loop and
network would gain well under 2x.

## What it found
- **A permanent stall (P5), in 3 of 1,000 seeds.** The election ranked link capacity before the seeded
  tie-break. When the well-connected peers were alive but fenced, each new attempt elected them again (117 to
  253 attempts in 600 s), and only elected hubs could lead. It needs uneven link rates and a lost disk together.
- **A limit of rule S9.** One seed wiped all five archive holders of a round within seconds. Fourteen other peers
  still had the round, and deleted it within 35 s because a record counted it as archived. A minority of disks
  can therefore lose a round. The first fault budget, "some intact peer keeps a copy", allowed that; it now
  spares one archive copy.

## Wrong guesses
- The first version had no bound on events. A flood of poll messages grew exponentially in virtual time, and the
  worker processes died instead of reporting their seeds. The event rate is now a checked invariant.
- The P3 checker first took "committed" to mean that some peer had stored or reported the round. It failed 3 of
  60 seeds, wrongly: a peer learns of a commit in memory, and may acknowledge the update at that moment. The
  checker now asks that peer, through `get_round`, which rounds it knows to be committed.
- A slow disk first drew each call's delay at its start. One call then outlasted the fault by more than 60 s, and
  P4 blamed a peer whose disk was still hanging. The end of the fault now ends the calls that it delayed.

## Hardware faults, restores and operators
Release 0.2.4 passed thousands of seeds and still committed wrong sums, forked after a restore and lost updates to a removal.
Its disks either worked or failed cleanly, its arithmetic was always right, and its operator checked every command against the
simulator's own knowledge before running it. All figures below are simulated.

| question | options | choice and reason |
| --- | --- | --- |
| Where does arithmetic go wrong? | In a message handler; in the kernels. | In `Layout.sum_weighted`, `Layout.apply_delta` and SHA-256, by the running event loop's host. A handler belongs to one data path, and misses the same host's other roles. |
| What does a failed fsync lose? | Bytes; pages. | Pages. With bytes, a reused file kept a few unwritten bytes after its new content, and P3 failed wrongly in 4 of 200 seeds. |
| What if a restored majority leaves no quorum? | Forbid it; run `recover`; require safety only. | Safety only, in the seeds that exceed the budget. Forbidding it had hidden the fork. A recovery abandons rounds, and has its own seeds. |
| Is a host whose disk fills with the archive healthy? | No; yes, with an operator who prunes. | Yes. Otherwise P5 would not notice a prune that cannot commit. |
| How long does a lasting fault stay? | 2 commits; 4. | 4. With a `max_staleness` of 288 no update expires in a seed, so an update that misses 3 rounds is now a violation too. |

Each kind alone, on the source of release 0.2.4, with seeds 0 to 59 and 5 to 12 peers (`--only NAME`). The simulator was adapted
to that release's interfaces, and its operator pruned only outside the staleness window:

| fault | failing seeds | what failed |
| --- | --- | --- |
| `stop_targets`, as a control | 0 | |
| `corrupt_reads` | 8 | P3: a healthy peer's update stays out. 8 more ended at the deliberate exit on an unreadable state file, which the simulator now restarts |
| `corrupt_arithmetic` | 57 | P2 (37): a wrong hash. P3 (20): wrong weights |
| `fail_syncs` | 18 | P3: acknowledged with one copy |
| `restore_backups` | 33 | A restored peer votes |
| `reimage_hosts` | 59 | It publishes round 0 (33), or votes (26) |
| `erase_majority` | 46 | The same (36 and 10) |
| `overwrite_stable_path` | 53 | A fence (41), or lost copies (12) |
| `shrink_disks` | 2 | P4 and P5. Few seeds commit enough rounds to fill a disk of that release |
| `remove_holders` | 14 | A lost update (13), or P2 (1) |

### What the faults found in the fixes
| seed count | defect |
| --- | --- |
| 2 of 500 | A removal lost updates without a refusal: the owners were in no record yet, or one of them later reached its drained partner. See [update-durability.md](update-durability.md). |
| 1 of 500 | Two peers with a wrong SHA-256 deposed a healthy coordinator, which named itself as faulty. A peer that knows of its own fault no longer objects. |
| 1 of 2,000 | At a start, the newest round failed its check while the state file still named the one before. No fence was set, and the peer published the older model. |
| 1 of 600 | A peer whose state file lagged described a stored round with an older roster. |
| 1 of 1,000 | After a failed fsync of `archive/`, no prune removed that round's files. |
| 1 of 1,000 | Ten rounds closed early for a change and left it out. Each postponed the next opening by a period, so a healthy fleet with the default settings stalled for 50 minutes. |
| 2 of 5,000 | A peer wrote no state file after a late download, so a hard-link backup from before it came back unfenced. It now saves. A restore within that one write was unseen until [every report waited for it](report-before-state-write.md). |
| 1 of 1,000 | The working space of 16 rounds ignored a hub's slices: 45 models with 45 sites and one hub, and 15 with 300 sites and 20 hubs. |
| seed 700693 | Two peers with a wrong SHA-256 restarted together and forgot their faults. Their objections deposed a healthy coordinator, which named itself as faulty. Both were fenced, since their stores failed the check at the start, and a fenced peer no longer objects. |
| seed 13704790 | The same, with two faults that began in one round. Before it objects, a voter now repeats its check and runs it on the model that it holds. Two intermittent faults can still pass both at once: no model is wrong and no update is lost, but one healthy peer is named for 10 rounds. Waiting until the objections rule out a quorum would cover that, but only neighbours can object to a wrong chunk digest. |
| seed 13704305 | A voter's response to a heartbeat completed the quorum and committed the round. The next handler of that heartbeat then failed an assertion. |
| seed 7101662 | A `cp -al` backup was moved back, and a `cp -r` backup of the same state file was written over it. That erased the mark of the replaced inode, and the peer voted with an old state. An extended attribute now marks the inode too. See [restores.md](restores.md). |
| seed 7101307 | Two wiped boxes forgot that they were being removed, and acknowledged an update with each other. See [removal-checks.md](removal-checks.md). |
| seeds 8204582, 9304300 | A coordinator's promises were a quorum only with a peer that could verify no model, since two others had promised a higher ballot. It waited for the stall timeout, which was 127 s there. It now takes a higher ballot when the peers that can vote are no quorum. |
| seeds 10400065, 10403924 | In a partition, held updates and sums filled the disk of a peer that a bare quorum needed. See [archive-space.md](archive-space.md#updates-that-take-the-space-for-voting). |
| seed 10401926 | The fsync of `rounds/` failed after the rename of a fetched record. The file was in no index, so no prune removed it until a restart. The same held for a model. |
| seed 11501105 | A kill left a record's name unsynced. The next start wrote that round into the state file before it synced `rounds/`, and a power loss in those 40 ms fenced an undamaged store. The directories are now synced first. |
| seed 11502311 | A removal never finished. An update's holder could reach the other staying peers only through the leaving peer, and so could not make the second copy. The leaving peer now makes it in that case. |
| seed 11504336 | A removal waited for one of its 3 chosen holders, whose disk took 8 s per call. Once one holder has confirmed a round, all 5 are asked, and the first 3 confirmations count. |
| seed 12603543 | 6 of 11 peers were named as faulty, one of them long repaired. The coordinator then ignores the names, and kept hubs that could read no slice, so every round was empty. A peer now reports its own quarantine, which always excludes it. |
| a profile | A holder with corrupt reads fetched and wrote one record 151 times in 6 rounds. |

Seeds 0 to 69, run at the same time on a loaded machine, took 4.45 s of CPU each (median 3.32 s) with release 0.2.4 and its
simulator, and 5.39 s (median 3.33 s) with the new faults and the fixes.

### Runs of fresh seeds
Only the run of 2fc0a49 had no violation. The others failed nearly always for a new cause, so further fresh seeds will probably find more.
The last four are of the [rewritten data path](round-state-machine.md), whose entry has their causes.

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| ed5bfc5 | 5000000 | 2,000 | 16 |
| 0a1bfd0 | 6000000 | 5,000 | 4 |
| 587748b | 7100000 | 5,000 | 2 |
| 3c65141 | 8200000 | 5,000 | 1 |
| b205961 | 9300000 | 5,000 | 2 |
| 7f962f3 | 10400000 | 5,000 | 3 |
| 4aa1bec | 11500000 | 5,000 | 3 |
| 1cd4d27 | 12600000 | 5,000 | 1 |
| d5baa3d | 13700000 | 5,000 | 2 |
| 2fc0a49 | 14800000 | 5,000 | 0 |
| d417036 | 22000000 | 5,016 | 1 |
| b43f086 | 23000000 | 10,000 | 3 |
| 877dbdc | 24000000 | 5,000 | 2 |
| c7bafe3 | 25000000 | 10,000 | 2 |

### Wrong guesses
- An overwriting restore did not sync its directory. In seed 9304476 a power loss undid it, and the peer rightly voted with its last durable state, while the checker expected a fence.
- The budget first counted every undamaged host. A peer that has never started is in no quorum (rule S10), and 13 of 150 seeds
  stalled, most of them for a `hubfleet start` that nobody ran. Founders that turn out to be damaged, and a store that is
  erased while the command runs, showed the same mistake again in 3 of 3,000.
- Small disks first counted the records that a prune keeps, and the log of changes. Both are as large as a simulated model, and
  filled every disk after 50 prunes. Beside 80 MB they are negligible.
