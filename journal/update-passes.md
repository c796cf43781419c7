# The CPU time of a box from its model to its update

**Problem.** Among 4,000 peers, four boxes share a core and hand in at once, so 0.1 s of CPU per box is 0.4 s of a site's time. The aim was to halve that CPU time. **It was missed:** the passes fell by 10% to 25%, and the page faults are gone on most boxes.
In a profile of 1,000 peers on separate machines, the encoding had 23% of the samples, the verifications 10%, and the copy of the model for the trainer 10%. The subtraction, which reads twice the bytes of that copy, had 0.7%.

## The limit
Milliseconds for 20M values on one thread of an AMD EPYC VM. In the L2 cache, a NumPy call takes 1 to 2 in float32 or int16, and 2 to 4 in float64.

| pass | before | now | limit with NumPy | what sets the limit |
| --- | --- | --- | --- | --- |
| Copy, the benchmark's trainer, subtraction | 22 | 20 | 20 | Three passes over memory |
| The norms, the steps and the id | 36 | 35 | 22 | BLAKE3 has 13 |
| Rounding and its check | 36 | 33 | 17 | 11 calls |
| Entropy coding | 34 | 32 | 23 | Zstandard has 19 |
| The checksum | 25 | 18 | 6 | |
| Decoding and verifying | 29 | 25 | 15 | Zstandard has 11 |

The middle columns are from single profiles at a load average of 45 to 130, which inflate them by up to a half. Even the limit of 103 ms is three quarters of the best earlier run's 134.

## Changes
`python -m benchmarks.box`, the least of 9 rounds, in three alternated pairs at a load average of 80 to 100.

| ms | encoding, before | now | verification, before | now |
| --- | --- | --- | --- | --- |
| A ResNet of 20M values | 137, 113, 93 | 110, 85, 83 | 31, 24, 21 | 25, 20, 21 |
| The same as a site's batch, now [subtractive](subtractive-dither.md) | 93, 94, 111 | 90, 97, 89 | 19, 19, 29 | 23, 25, 22 |
| 2,000 tensors of 10,000 values | 200, 185, 231 | 145, 216, 210 | 38, 28, 34 | 26, 36, 38 |
| 1M values | 8.3, 8.3, 7.9 | 6.8, 6.9, 7.4 | 2.3, 2.2, 2.2 | 2.0, 2.0, 2.1 |
| 100,000 values | 1.8, 1.8, 2.0 | 1.5, 1.5, 1.6 | 0.6 | 0.5 to 0.6 |

With 2,000 tensors there is no gain above the noise: a piece has a fixed cost of about 35 microseconds.

| change | by itself, in the profiles above |
| --- | --- |
| **The update's buffer keeps its pages,** for the built-in trainer, the trainer process and the API | See the next section |
| Codes that are a period of the checksum's weights apart are added as integers, and then meet their weight once. BLAS is used only where the magnitude proves the sum exact | 25 to 18 |
| One window of a float32 table is the dither, and BLAKE3 draws its start instead of a generator per chunk | 36 to 33, and 5 for the generators |
| A maximum shows that a chunk has no escape | Encoding 34 to 32, decoding 20 to 16 |
| A chunk is hashed just before it is rounded, so the seed is the update's key and no longer its id | About 1 |
| After the table above: the periods are added in one call, and 16-bit codes in float32. The loop over periods had made the verification no faster on separate machines | A projection of 8-bit codes: 3.8 unfolded, 2.6 with the loop, 2.5 now. Of 16-bit codes: 3.0, 4.6 and 3.4 |

## Page faults
Here a fresh buffer of 80 MB usually costs nothing, but the hand-in's median was 51 and 92 ms in two of six runs, against 20 to 31 in the others and 20 to 23 with reused pages. On the VMs of the large runs it costs over 100 ms by the profile.
**An idle buffer adds to the peak,** which is why [it was dropped before](update-costs.md#wrong-guess-the-mapping-is-free). Now it borrows the memory of the running sums: the third term of a sum releases it, as do the exact precision and a model above 220 MiB.

| main benchmark, 24 real peers | largest peak RSS, MiB | median box's CPU per round, s |
| --- | --- | --- |
| No reuse | 405, 379, 386 | 1.16, 1.15, 1.13 |
| **Released at the third term** | 415, 424, 409 | 1.02, 0.98, 1.05 |
| Released at the first term, on an earlier commit | 431 | 1.09 |
| Never released, on that commit | 519 | 1.17 |

The first two rows were alternated. Their mean CPU time differed by only 3%, and their rounds not at all, since no core was shared by four boxes.

`python -m benchmarks.update_costs --precision compact`, real processes, medians in ms. The newer commit also streams, which may shorten the acknowledgement.

| | 20M values, before | now | 1M, before | now |
| --- | --- | --- | --- | --- |
| Through the trainer process | 62, 128, 61 | 46, 57, 46 | 3.9, 6.1, 6.9 | 5.4, 6.3, 3.7 |
| `submit_update`, up to the acknowledgement | 227, 230, 240 | 172, 212, 211 | 47, 55, 51 | 51, 46, 47 |

## On separate machines
1,000 real peers at 4 per core, one run each on different VMs, with all changes of the release at that time, which released the buffer at the first term. Mean CPU seconds of a box:

| | before | now |
| --- | --- | --- |
| Up to the hand-in | 0.20 | 0.09 |
| From there to the acknowledgement, with the event loop and a relay's inputs | 0.45 | 0.39 |

That is 27% less. A relay of several inputs still faults in its buffer, in 0.15 to 0.3 s. The largest peak RSS was 592 and 625 MB, the latter in a run with a restart of a third of the fleet.

## Tried and dropped
| idea | result |
| --- | --- |
| The whole update's norms chunk by chunk, in the same loop | 2% to 8% of the encoding in an emulation, for a second path through the checks for NaN and ties |
| Rounding a piece whole instead of in blocks | An update: 78, 79, 89 to 79, 75, 86. A batch: 87, 103, 102 to 113, 107, 116 |
| 4-bit symbols for an update | 46 ms to encode against 24: 7% of the codes are escapes |
| Other parameters of Zstandard | None was faster. A `target_length` turns the Huffman code off |
| Smaller blocks, or no `np.stack`, in a relay's matrix product | 60 to 100 ms for 8 inputs, against 59 |
| The subtraction of the dither without a copy | 4.3 to 7.1 ms against 4.5 to 5.6 |
| Checking the residual before the codes are scaled back | Not built. It saves a pass, and would miss a wrong multiplication |
| Numba | Not built. It takes [43 MB per peer](running-sums.md#kept), where a peer of a small model has 25. Hashing, Zstandard and the passes over memory, 63 of the limit's 103 ms, would stay |
