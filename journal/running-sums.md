# Summing rounded batches as they arrive

**Problem.** In the [round of 4,000 peers with 80 MB](where-the-time-goes.md), a hub summed for 1.4 to 2.4 s after the close, and a site's root for 1.2 to 2.2 s after its last input.
Both had already decoded every input once, to verify it. A hub has 316 million values to add.

## Roofline
One core of a Xeon VM, nanoseconds per value, on blocks of 32K values. NumPy makes one pass per operation, and no pass is cheaper than a copy.

| pass | ns |
| --- | --- |
| A float32 copy, product or sum; a cast of codes to float32 | 0.15 to 0.2 |
| A cast to float64; a float64 sum or dot product | 0.35 to 0.4 |
| Huffman decoding, and unpacking with the escapes | 1.0 to 1.9 |
| 16 random bits; BLAKE3; SHA-256 | 0.56; 0.9; 3.5 |

So a second decoding and a float64 sum cost at least 2 ns per value, or 0.6 s per hub. Only work before the close can go below that.

## Options
| option | result |
| --- | --- |
| Integer weights, and a float32 matrix product after the close | Not built. It is exact in any order, but about 0.65 s by calculation |
| A float32 running sum | Not built. It depends on the order of arrival, and a rejected batch leaves its rounding error behind |
| Accumulators of 16 batches each, so that nothing is subtracted | Not built. They need 80 MB, and five late batches would repeat a quarter of the work |
| **Chosen:** a float64 running sum of sample count x step x code | A step has 8 significant bits and a code 8 or 16, so the sum is exact while its terms span at most 53 bits |

A bound per tensor enforces that, and an input that would exceed it is summed later in the ordinary way. A late, stale, clipped or rejected input is therefore subtracted without a trace.
The tensors that are never rounded stay in memory, and are summed in order and twice, as before. The exact precision has no rounded chunk, and never takes this path.

The total enters the final sum as two float32 terms, so it has 48 bits. A peer that lacks the running sum gets other codes in about one round of 10 million, by calculation.
A delta and a batch are identified by their digests and checksums, so that costs a repeated transfer at most. In every measured relay's sum, both ways gave the same batch id.

## Results
CPU seconds in one process, on a VM at a load average of 25 to 90, where code runs up to twice as slowly as on an idle one.

| `python -m benchmarks.reduction`: 300 batches, hubs 0, 9 and 18, 6 irregular batches | on arrival | after the close |
| --- | --- | --- |
| Before, two runs | 2.3 to 3.0 | 1.5 to 2.2 |
| A running sum of decoded values | 3.6 to 3.8 | 0.14 to 0.56 |
| The checksum and the sum from the codes, without their product with the step | 2.5 to 2.9 | 0.15 to 0.20 |

| a root with 20M values, old and new side by side | on arrival | sum and rounding after the last input |
| --- | --- | --- |
| 8 inputs, before; now, three runs | 0.93 to 0.98; 1.36 to 1.41 | 1.43 to 1.51; 0.63 to 0.66 |
| 3 inputs, one run | 0.34; 0.53 | 0.77; 0.55 |

With three inputs the total is unchanged, so a relay with fewer keeps no running sum. **The cost is memory:** twice the size of the chunks, up to 160 MiB. A hub of 4,000 peers needs 9 MB,
and a relay all of it, from its third input until its sum. A 400 MB model has running sums for a fifth of its chunks.

**A wrong guess: that 300 batches after the close were the whole gap.** The writes of 2,000 chunks took all 12 disk threads, which then waited for the one that verified. A hub's own update, its relay's inputs and its state file
queued behind them. Shards got a queue of their own, with two threads ([now one](intake-waits.md)). During the intake, any other call of the disk took a median of 376 to 404 ms, and now 0.2 ms. The intake itself fell from 2.75 to 2.55 s (three runs each).

## Passes of each box
Milliseconds for 20M values, on the same VM: encoding an update 330, of which rounding is about 85, entropy coding 75 and the checksum 55; verifying a vector 65; decoding and adding a delta 120; hashing the model 92.

| change | by itself |
| --- | --- |
| A checksum from the codes, and 8-bit codes where they fit | Verifying a vector: 71 to 61 |
| No `np.minimum` with a scalar, which takes 0.76 ns per uint16 | Encoding an update: 345 to 311 |
| The second computation of a sum only for its tensors without rounding errors, and in blocks | 8 inputs: 825 to 755 compact, 675 to 630 exact |
| Copies of a model release the GIL | Not timed. They had 9% of the samples with the GIL in the exact precision, during which the event loop stood still |
| Blocks of 64K or 256K values instead of 32K | No gain, undone |
| Groups of 16 symbols in the erasure code | 80 to 60 with 24 peers, and nothing with 4,000. Not kept |

**Spare files are deleted.** They had saved 12% of a round in release 0.2. `benchmarks.rounds` with 500 real peers in the exact precision, alternated on one 32-core VM, had mean rounds of 10.1, 9.7 and 9.4 s with them,
and 9.5, 12.2 and 8.9 s without. Single rounds took 5 to 20 s in both, so a loss of 10% is not excluded. A box with a disk of its own gains nothing from them, and they held up to 11 models of space.

## The main benchmark
24 real peers with 80 MB in the compact precision, alternated on one 32-core VM. All runs passed. The newer commit also has the changes to the dissemination and the collection, so the gain is that of all of them.

| commit, run | median round, s | p99, s | written, M | CPU per box, s | largest peak RSS, MiB | the VM's wait for its host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `466b6c6f`, 1 | 9.56 | 11.2 | 1.30 | 2.43 | 335 | 111 |
| `7b826a9b`, 1 | 9.34 | 9.9 | 1.52 | 2.10 | 438 | 81 |
| `466b6c6f`, 2 | 10.04 | 11.4 | 1.56 | 2.40 | 338 | 98 |
| `7b826a9b`, 2 | 9.70 | 10.0 | 1.51 | 2.12 | 433 | 34 |
| `466b6c6f`, 3 | 9.24 | 9.7 | 1.52 | 2.13 | 331 | 16 |
| `7b826a9b`, 3 | 8.94 | 9.4 | 1.51 | 1.88 | 441 | 6 |

The CPU time is 12% to 14% lower in each pair, but the VM also waited less in each newer run. The target of 1.2 s is missed. Of the 1.51 M written, the symbols are 0.16 M with 24 peers, and 0.001 M with 4,000.

## Kept
| pass | ms | why |
| --- | --- | --- |
| The receiver's decoding and checksum | 65 per input | Otherwise a wrong input shows only in the sum, which blames the relay or the hub, after the sender has been acknowledged |
| The owner's | 65 | It tells a wrong encoder from a wrong receiver |
| The read-back and the digest on each read | 3 compact, 25 exact | Only they find a peer whose reads fail, and a flipped low bit |
| The second norm | 6 | It restarts a trainer whose optimizer holds a NaN |
| The cross-check of a batch | No pass over the model | No checksum covers the coefficients or the metrics |

**What stands in the way.** No line of the codec has over a fifth of its time, and each pass is near the table above. Fused kernels would need a compiler such as Numba, at 43 MB per peer.
In the exact precision, half of a box's CPU time is in the event loop, during a round of 90 s (sampled once).
