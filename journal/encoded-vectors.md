# Encoded vectors, from the box to the hub

**Problem.** The vector store, the transfers and the sums computed every offset from the model's size. The [chunk format](chunk-format.md) gives each chunk a size of its own, and 1,355 simulated fault tests
depend on the timing of the exact precision.

## Storage and transfer
| option | result |
| --- | --- |
| **Chosen:** the manifest lists the chunk sizes, and `ChunkLayout` divides each encoded chunk into blocks | A dense exact vector has the same file, blocks and requests as before. The fault tests of the data path passed without a change of a limit |
| Delete the blocks, and resume by chunk | Not built. A request must stay near 32 KiB at 0.28 Mbit/s, where a raw chunk takes 18 s, so pieces and their reassembly would have replaced the blocks. The update id needs their digests anyway |
| Write each sum to `scratch/` | Not built. It adds a model of writes per relay, and a relay with a full or read-only disk could no longer sum |
| Keep each sum in memory | Only when it is rounded. An exact sum is a whole model for each base round of a backlog, and its first byte would wait for its last |

An exact sum with a raw term is declared raw, so it is still summed as it is sent. Only chunks in which every term is shorter, as in a frozen model, are summed once more beforehand for their size.

The trailer of an update stays at the offset `vector_size`, behind a hole. Old and new files therefore have one format, and no migration.

An update has one file name and can have several encodings: its owner loses the file, and the client retries after a change of precision. The first complete encoding on a peer stands for the others, and a new offer replaces a partial one.

The variances of the roundings travel in `Checksum`. It already follows every weighted sum to the candidate delta, is checked by a second peer, and reaches a successor.

## The step of a site
The error of independent updates is below half of the change only if the sites' squared step ratios average at most 1.13, weighted by their squared sample counts.

| rule | bound over the change, on real peers |
| --- | --- |
| The mean site's samples in earlier rounds over the batch's | 0.51 in sites of 3, 2 and 1 peers; up to 0.67 with uneven counts; 0.86 after all counts fell to an eighth. Equal errors need the square root of that ratio |
| The square root of the mean site's peers over the batch's updates, limited by the earlier counts | 0.50 to 0.53 in 3 of 35 rounds. A site that sent two batches rounded both coarsely |
| **Chosen:** the same with the site's peers, and never above 1 among fewer than six sites | At most 0.49 in such a fleet, by calculation |

In a calculation with 3,000 rounds of counts that are drawn anew from 50 to 1,500, the rule without its last condition exceeded 0.5 in 5% to 6% of the rounds of three sites, in 0.1% of the main benchmark's, and in none of the 4,000-peer fleet's.

**Rejected: coarser steps for slow uplinks,** paid for by finer ones on fast uplinks. In the same calculation, the slowest upload of the main benchmark fell from 4.7 to 4.1 s. But 0.8% of its rounds exceeded 0.5, and 15% with one slow site among three.

## CPU time
Per 20M values, or per 1M where stated, on one core of a loaded machine. The load varied, so only the large ratios are reliable.

| change | before | after |
| --- | --- | --- |
| Verify a checksum with a BLAS dot product, and without the magnitudes | 36 ms | 21 ms |
| 16 chunks instead of 31 for 1M values, lists instead of small arrays, and reused Zstandard contexts: decode 1M values | 11 ms | 1.9 ms |
| The same: encode an update of 1M values | 35 ms | 11 ms |
| One thread instead of three: sum two updates, and round the result | 1.18 s, in 1.01 s of wall time | 0.65 s, in 0.74 s |
| No second computation of a sum whose tensors all have rounding errors: a hub sums 300 batches of 1M values | 1.2 s | 0.83 s |

The first three, with the second rule for the step, took the main benchmark from 13.6 s (12.5 to 15.0) to 12.0 s (11.5 to 12.0), and its CPU time per peer from 3.3 to 2.6 s, in three alternated runs on an idle machine.

**Undone: 16 chunks for a small model.** A delta is requested by whole chunks, and a request cannot be withdrawn. With five times the chunk size, other sites' requests to a site whose uplink had fallen to 0.2 Mbit/s took 8 MB instead of 0.7,
and its own upload stalled for 200 s (simulated). The smallest chunk is now 128 KiB, which gives 1M values 31 chunks.
That split the compact scenarios' small vector into about 120 chunks instead of 16, and the simulator multiplies each chunk's header by 30. Their uploads grew by 26%, although the chunks of a real
80 MB model did not change. `compact/sizes-and-round-time`, which measures sizes, now sets 16 chunks itself.

**A wrong guess: threads.** NumPy releases the GIL, but a call on 32K values takes 10 microseconds. Three threads made 15,000 context switches for a hub's shard, and took three times the CPU time and more wall time.
Blocks of 256K values did not help. So a sum runs in one thread, and received chunks are verified one at a time.

**Not built: adding chunks as they arrive.** It would remove that 0.8 s after the close. But the weights are known only then, a batch that misses the close would have to be subtracted, and the float64 accumulator is a whole model on each of two hubs.
Summing in float32 would widen the checksum's worst-case tolerance beyond the effect of one missing batch in 300.

## Result
Real processes on an idle machine with 32 cores, at aba0e529, with the changes of the dissemination and the store. M is the model's size, and the first round counts.

| scenario | runs x rounds | seconds per round | up from 10 Mbit/s | written per peer | CPU per peer | highest peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| `main`, compact | 3 x 3 | 9.3 to 9.8 | 0.075 M | 1.7 M | 2.1 to 2.2 s | 4.4 M |
| `main-shares`, compact | 1 x 3 | 8.6 to 9.1 | 0.071 M | 1.7 M | 1.7 s | 4.1 M |
| `main`, compact, 400 MB | 1 x 2 | 50, 54 | 0.073 M | 1.7 M | 12.2 s | 3.2 M |
| `main`, exact | 1 x 2 | 78, 91 | 1.07 M | 4.6 M | 4.8 s | 5.3 M |
| `main`, exact, links ten times as fast | 3 x 2 | 12.6 to 17.0 | 1.05 M | 4.7 M | 3.0 to 3.4 s; 3.3 to 4.5 s before the encoding | 5.5 M |

With five peers in the exact precision, a 10 Mbit/s site sent 0.002 M with a frozen backbone, and 0.016 M with adapters of 1.4% of the values.

The exact precision's CPU time has not measurably fallen, since its passes are those of before. The compact one spends about 0.7 s per peer in the kernels above, by their own times.

## Against release 0.3.0
`d82807d` and `53fbd0d1` ran the main benchmark alternately on one 32-core VM, each with its own testbed. All runs passed. In the third runs of `53fbd0d1`, the VM's cores waited 289 s for the host's, against 2 to 3 s in the others.

| run | rounds, s | p99, s | up / down, M | written, M | CPU, s | peak RSS: median / largest peer, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0, 1 | 80.4, 91.3 | 93.5 | 1.069 / 1.071 | 4.38 | 5.07 | 316 / 372 |
| 0.3.0, 2 | 79.4, 92.5 | 93.6 | 1.099 / 1.075 | 4.64 | 4.62 | 319 / 370 |
| 0.3.0, 3 | 79.2, 93.9 | 95.9 | 1.069 / 1.072 | 4.48 | 4.54 | 315 / 372 |
| exact, 1 | 78.3, 91.3 | 93.0 | 1.064 / 1.073 | 4.68 | 4.39 | 372 / 402 |
| exact, 2 | 78.2, 91.0 | 92.6 | 1.064 / 1.072 | 4.72 | 4.47 | 370 / 403 |
| exact, 3 | 79.4, 91.5 | 93.8 | 1.068 / 1.072 | 4.38 | 4.88 | 368 / 404 |
| compact, 1 | 9.5, 9.4, 9.4, 9.4 | 12.7 | 0.082 / 0.105 | 1.60 | 2.01 | 307 / 336 |
| compact, 2 | 8.9, 8.9, 9.7, 9.5 | 10.4 | 0.074 / 0.105 | 1.59 | 1.96 | 306 / 323 |
| compact, 3 | 10.5, 13.9, 12.9, 10.5 | 13.9 | 0.075 / 0.106 | 1.53 | 2.50 | 307 / 317 |

The exact precision differs from the release only in memory: the median peer's peak is 54 MiB higher, as it has been [since the symbols](checkpoints.md#memory).

## Kept
The read-back, the spare files, the second norm and the cross-check of a batch stay, for the reasons in [what-can-be-deleted.md](what-can-be-deleted.md). The second norm costs 6 ms, and the read-back of a compact vector reads an eighth of a model.
