# What a round costs each peer

## Problem
500 real peers with 1M floats on one machine took 11.5 s per round, against 7.7 s in release 0.2.4. The targets are 7.7 s in `exact`, and 2.8 s in `compact`.

## Counts and roofline
Per peer and round in `compact`, from a throwaway wrapper around the disk, the threads and the channels, with 64 to 100 real peers:

| item | count | needed |
| --- | --- | --- |
| fsyncs | 20 | 2 each for the promise, the vote, the record, the delta, the symbols, the stable model, its description and two updates |
| writes of the state file | 2.3 | 2: the commit usually shares the promise's |
| renames | 14 | |
| thread hand-offs | 25 to 28 | |
| handshakes | 1.3 | 1: the relay changes each round |
| messages | 121 | 31 election caches, 22 heartbeats, 14 adverts, 14 pings and their answers |
| CPU | 0.18 s | 0.10 s in worker threads, mostly the codec, and 0.07 s in the event loop |

- **`exact` is bound by the disk,** which sustains about 0.8 GB/s. Release 0.2.4 wrote 3 models per peer, or 7.5 s. The stable path added a fourth, as a new file: 10 s.
- **`compact` is bound by the cores:** 500 times 0.17 s on 32 cores is 2.7 s. The event loop has no hot spot. Half of all samples are in the interpreter, which each message wakes with cold caches.

## Changes

| change | by itself |
| --- | --- |
| The stable path waits 20 times as long as its last write took, at most 30 s, and skips the rounds in between | See below |
| In the next round's election, a peer without links to other sites waits 0.1 s per cycle, and skips neighbours with the same result | 135 simulated peers: 33 to 13 caches and 6.6 to 3.5 cycles per peer and round |
| The 256 mantissas of the norm tables come from one `decimal` power | 21 to 1 ms, once in each process, on the path of a new relay |
| `select_gateways` stops at six live peers | 940 calls fewer per peer and round in a site of 130 |
| The search for absent peers uses a set | 17 to 5 ms every 16 s, with 10,000 members |

`python -m benchmarks.rounds --peers 500 --rounds 5 --warmup-rounds 1`, on an idle 32-core VM, alternated, seconds per round:

| | every round published | with skipping |
| --- | --- | --- |
| `compact`, median of each run | 4.25, 4.20, 4.30 | 3.97, 3.50, 3.44 |
| `exact`, median of each run | 13.9, 12.3, 12.8 | 6.9, 6.8, 11.9 |
| `exact`, mean of each run | 12.2, 10.4, 10.6 | 8.8, 8.3, 10.0 |

Rounds in `exact` take either about 6 s or about 13 s, so the mean says more. On another such VM, 0.2.4 had medians of 8.4, 7.9 and 5.5 s, and means of 8.2, 8.5 and 7.3 s. **Both targets are missed.**
The gain is work that is left out: on a saturated disk the inference program gets fewer rounds, up to 30 s late. With a period of 30 s or more nothing changes.
PSS per peer is 42 to 43 MiB in `compact` and 49 to 50 MiB in `exact`, against 40 MiB in 0.2.4. The cause in `exact` was not traced.

## Not built
- **Merging the frames that one iteration of the event loop sends on a connection.** Only 5.5 of 97 frames would merge.
- **Writing the state file in place.** Rule S7 needs a new inode for each version.
- **Symbols without an fsync.** A peer deletes its copy of a round once they are stored, and only the weekly scrub would find the loss.
