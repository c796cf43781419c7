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
