# A hub verifies rounded shards in memory, on its event loop

**Problem.** Every site [waits for the slowest hub](intake-waits.md), whose intake is serial. In `compact`, a hub of 4,000 peers receives 63 MB per round, in 1,800 chunks of 35 kB.
Each took three tasks, two timers, a thread hop, two `statvfs`, a write, a read and two hashes, besides its decoding.

**Method.** A throwaway script ran one hub's `Messenger`, `Transfers` and store as a real process, and 300 senders over TLS on loopback in a second one, with the batches of `benchmarks.reduction`.
It checked the reduced shard. The variants ran side by side, unpinned, on a VM with a load average of about 90, so only the CPU times mean much.

| variant | CPU seconds for the intake | voluntary context switches |
| --- | --- | --- |
| A file and a thread, as before | 2.20, 2.92, 2.66 | 6,000 to 19,000 |
| Memory and a thread | 2.25, 2.24 | 9,000 to 20,000 |
| **Memory and the event loop** | 1.71, 1.40, 1.41 | 4 to 24 |

So the files were the smaller part, against my guess. The thread passed the GIL to the event loop at each short NumPy call. What remains is the decoding (a third), the sum, the checksum, and TLS.

The final code against its parent, in three pairs side by side on 10 shared cores. In the last two rows a thread encodes updates throughout, as a hub does for its own.

| seconds | before | after |
| --- | --- | --- |
| CPU time of the intake | 2.34, 2.43, 1.98 | 1.58, 1.64, 1.31 |
| Its wall time | 2.62, 2.43, 2.15 | 1.95, 2.12, 1.63 |
| Longest delay of a timer and four iterations | 0.12, 0.11, 0.15 | 0.11, 0.15, 0.14 |
| Wall time beside the thread | 4.74, 5.51, 4.47 | 3.86, 3.75, 3.19 |
| Longest delay beside the thread | 0.19, 0.10, 0.18 | 0.17, 0.06, 0.08 |

**Design.** The event loop verifies one chunk per iteration, in under a millisecond, so control messages pass between any two. The shards no longer share a lock with the inputs that the hub relays.
Each block keeps its digest, which a later read checks. The checksum of each chunk is verified as before.

**Cost.** Memory: the shards themselves, at most one model. They count against the hub's 220 MiB for running sums, after the room that one base round's sums need, so a large model with few hubs uses files.
So does a peer whose memory limit has no room for an eighth model, and a shard continues in a file once the limit is reached.

**Not built.** Exact shards are 20 times larger, and still go to files. From the close to the announcement a hub computes for 0.05 s, so nothing was changed there.

**Tests.** `tests/simulation/test_buffered_shards.py`.
