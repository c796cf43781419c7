# CPU time, memory and writes of a box

**Problem.** In the main benchmark (24 peers, 80 MB), a box used 2.0 s of CPU per compact round against a target of 1.2 s, and its peak memory had risen from 335 to 438 MiB.
Unless stated, the figures below are CPU time on a Xeon VM at a load average of 50 to 130, with old and new side by side. All fleets are real processes.

## Passes and their limit
For 20M values in the L2 cache, one NumPy call takes 3 ms in float32, a cast to float64 7 to 8 ms, and a float64 sum or dot product 5 to 9 ms. Zstandard takes 11 to 30 ms to encode and 8 to 17 to decode, BLAKE3 17 and SHA-256 58.
"Limit" adds those up for the calls that remain. "Measured" is the thread's CPU time around each job in the running fleet, after the changes, as the mean over 24 peers and 3 rounds.

| duty, ms per round | limit | measured |
| --- | --- | --- |
| The benchmark's trainer, its copy of the model and the subtraction | 50 | 65 |
| Encoding the update: two norms, the id, rounding, checksum, entropy coding | 150 | 234 |
| Verifying 2.8 vectors: the own update, a second copy, batches and shards | 120 | 273 |
| The sums and roundings of relays and hubs | 90 | 161 |
| Decoding, checking and adding the delta; SHA-256 and digests of the model | 140 | 212 |
| Symbols, and their scrub | 55 | 88 |
| Checks of the cached model, the checkpoint and the archive | 65 | 95 |
| The event loop | | 274 |
| Writes and the rest | | 45 |
| total | 670 | 1,447 |

So the passes and the event loop come to 0.95 s before any interpreter overhead or cache miss. No function has over 7% of the samples of `perf`. What is left needs compiled kernels, or fewer checks.

## Changes
| change | by itself |
| --- | --- |
| A verification projects in float32, and repeats that in float64 only before it reports a mismatch | Verifying a rounded vector: 66 to 39 ms; a raw one: 25 to 12 |
| A rounded chunk's checksum comes from its codes. Their products add up exactly, so BLAS may sum them | 51 to 30 ms per encoding |
| The dither is the sum of two random windows of a table, and the rounded values stay in a scratch block | Rounding: 91 to 65 ms |
| One dot product replaces the minimum and maximum, and another the test for infinity, when a delta is added | Together with the first row: 119 to 100 ms compact, 75 to 63 exact |
| Symbols in groups, written into one array, and encoded into their file with one copy | 72 to 52 ms for the XORs, and two copies in memory instead of three |
| A vector is read back and verified 4 MiB at a time, instead of chunk by chunk | About 5 ms per vector, which is within the noise |
| A hub calls `malloc_trim` after its round | Largest peak RSS: 524 to 434 MiB (one run each, of 3 and 4 rounds) |

The exact precision's update ids and models had the same bytes before and after.

**The memory was free already.** At the largest peak, glibc's heap had 280 MiB with 39 in use. The running sums are hundreds of small arrays, and one live block above them keeps their pages. Hubs rotate, so every peer would have grown in turn.
A relay needs the same memory again in the next round, and keeps it.

On an idle AMD EPYC VM, alternated. The newer commit also has the changes to the relays' sums and to the protocol.

| commit | CPU per box, s | median round, s | largest peak RSS, MiB |
| --- | --- | --- | --- |
| `c853500a` | 2.18, 1.93, 2.01 | 9.0, 9.1, 9.2 | 439, 437, 436 |
| `ce45a712` | 1.61, 1.63, 1.64 | 8.3, 8.5, 8.4 | 419, 430, 424 |

On another such VM, the release's commit `d54d26e9` took 1.84, 1.74 and 1.70 s. The exact precision stayed at 4.4 to 4.7 s, most of which is the event loop.
With 400 MB, the peak fell from 3.2 M to 2.88 M at `9a805a19`, and was 2.98 M at `d54d26e9` (one run each). A relay of such a model keeps no running sums.

| 500 peers with 1M floats: median round, s | compact | exact |
| --- | --- | --- |
| `c853500a`, then `9a805a19`, one run each on one VM | 3.7, then 3.2 | 6.5, then 7.4 |
| `d54d26e9`, three runs on another | 3.4, 4.5, 3.4 | 10.4, 9.7, 8.9 |

Single exact rounds took 5.8 to 13 s. Three alternated runs on one VM then showed no regression: 10.0, 7.9 and 10.4 s at `c853500a`, and 7.8, 9.6 and 9.9 s at `99cee18f`.

## Tried and dropped
| idea | result |
| --- | --- |
| `SO_RCVLOWAT` inside a large frame. In the exact precision, the event loop has 63% of the CPU time, and woke 192,000 times for 47,000 frames | At 40 MB, 1.67 to 1.52 s per box. But the slow site's upload rose from 1.065 to 1.089 M, probably by more acknowledgements, and each round by 1 s (one run each) |
| One lock around all arithmetic, against contention for the GIL | 1.55 against 1.56 s |
| One dither per chunk, reused for its blocks | Not built. The errors of values a block apart would have a correlation of 0.5 |
| Decoding the own update only after a receiver has refused it | Not built. It saves 40 ms, but a wrong encoding would already be durable under the update's id |
| Reading the checkpoint once in 30 s instead of once per round | Not built. It saves 35 ms, and only in back-to-back rounds, where the read would then fall into some downloads |
| Keeping the built-in trainer's copy of the model between rounds. It had 24% of the workers' samples among 4,000 peers, and takes 21 ms here | Not built. The likely cause is [the VM](update-costs.md#wrong-guess-huge-pages-are-always-faster), and an idle model would add to the peaks of hubs and relays |

## The upload of 0.071 M
The largest 10 Mbit/s site sends 0.0651 M of chunks, at 2.02 bits per code against an entropy of 1.97. Packet headers add 0.003 M, and control messages and acknowledgements the rest. The target needs 1.5% less.
Three symbols per byte with 8-bit escapes saved 1.0%, at the price of a new format. Zstandard blocks of 32 KiB saved 0.8%, but only because the benchmark's deltas change their scale every 32K values. Neither was kept.

## Writes
**Back-to-back rounds understate the writes,** since the stable path then skips rounds. The compact precision writes 1.0 M there, and 1.77, 1.89 and 1.91 M at a period of 35 s (three seeds).

| M per box and round, by calculation | compact, 24 peers | compact, 4,000 | exact, 24 | exact, 4,000 |
| --- | --- | --- | --- | --- |
| The stable path | 1 | 1 | 1 | 1 |
| The round: a delta and a checkpoint in 15, or the model | 0.17 | 0.17 | 1 | 1 |
| An update and its second copy | 0.25 | 0.25 | 2 | 2 |
| Shards | 0.03 | 0.005 | 0.5 | 0.075 |
| Whole copies for the archive | 0.21 | 0.001 | 0 | 0 |
| Symbols | 0.16 | 0.001 | 0.16 | 0.001 |
| total, without the batches between relays | 1.82 | 1.43 | 4.66 | 4.08 |

Every row but the shards serves a promise, and an exact hub's shards are 6 M, too many for its memory. So the targets of 1.5 and 4.1 M are within reach of a large fleet only.
