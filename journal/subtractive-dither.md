# A fifth fewer bytes at the same error

**Problem.** A 10 Mbit/s site uploads 2.19 bits per value for 4.7 s, and downloads 3.1 at 30 Mbit/s, on the critical path of every round. The code was within 3% of its entropy,
and [the error's limit](compact-error-above-half.md) fixes the steps. So only the quantizer was left.

**Cause.** Stochastic rounding adds a uniform dither and then rounds. Each has the variance 1/12 of the squared step, and the decoder kept both.

**Design.** The decoder subtracts the dither. The step can then be 1.4 times as coarse, which saves half a bit. See `codec/dither.py`.

| choice | options | why |
| --- | --- | --- |
| What is subtracted | The whole dither; or the dither rounded to a seventh of a code | With sevenths, a decoded value is still an integer times a step of 8 significant bits. So checksums and running sums stay exact, and nothing after the decoder has changed. The variance is 0.0850 against 0.0833 |
| Levels | 4, 7 or 8 | An even count needs half-integers. With 7, a batch's codes fit 8 bits up to 24 standard deviations, and with 8 only up to 10 |
| The dither's source | A generator of NumPy; or a table from BLAKE3, with the start of each window in the chunk | A stored delta must decode alike for ever. The starts cost 0.0005 bits per value |
| The dither's sign | Ignored; or the stored code is multiplied by it | A code leans towards its dither. All then lean the same way, which the Huffman code uses: 1.73 bits against about 1.78, by calculation |
| Zeros, which must stay exact | A piece with a zero is rounded as before; or a compressed bit mask | The difference of two float32 models has a few zeros in most pieces |
| Which pieces | All; or those whose plain rounding has at least 0.15 of the squared step | Sparse or mostly tiny values had a smaller error and few bits already |
| Which roundings | All; or those that leave a site | An update's codes would need 16 bits, which doubles a relay's memory |

## Results
Bits per value of 131,072 values, and the squared error over the squared step ratio, whose limit is 0.174. One process.

| values | batch, before | now | error, before; now | change, before | now |
| --- | --- | --- | --- | --- | --- |
| The main benchmark's 20M | 2.20 | **1.73** | | 3.10 | **2.62** |
| Student's t with 5.5 degrees of freedom | 2.19 | 1.71 | 0.165; 0.165 | 3.09 | 2.61 |
| Normal | 2.19 | 1.73 | 0.165; 0.165 | 3.12 | 2.64 |
| Laplace | 2.17 | 1.70 | 0.160; 0.166 | 3.05 | 2.57 |
| Rows whose log scale has the deviation 0.5 | 2.08 | 1.65 | 0.162; 0.165 | 2.96 | 2.48 |
| The same with 1 | 1.83 | 1.83 | 0.138; 0.138 | 2.60 | 2.16 |
| 3% zeros, scattered | 2.19 | 1.98 | 0.161; 0.161 | 3.08 | 2.87 |
| 8% | 2.18 | 2.13 | 0.152; 0.151 | 3.06 | 3.01 |
| The difference of two bfloat16 models | 2.18 | 2.16 | 0.163; 0.152 | 3.08 | 3.05 |
| A real update of the synthetic task's perceptron; the mean of six | 2.09; 2.11 | 1.82; 1.71 | 0.154; 0.164 for one | 3.00; 3.02 | 2.63; 2.56 |
| The convolutions of a small network in PyTorch, with SGD or Adam | 2.19 | 1.74 | 0.165; 0.166 | 3.12 | 2.64 |
| Its linear layer with SGD, of which dead units make a fifth zero | 1.74 | 1.74 | 0.107; 0.107 | 2.43 | 2.43 |

No tested input grew by more than 0.01 bits. The forecast of `init` keeps the earlier sizes, which values with many zeros still have.

**The main benchmark,** 24 real peers on 10 shared cores, alternated, with this change alone: median rounds of 9.16, 10.79 and 8.90 s before, and 7.78, 10.02 and 8.48 s now. All runs passed. By calculation the links save 1.2 s.

**Cost.** A new stored format: earlier releases refuse a subtractive chunk, and theirs decode as before. [Decoding and verifying](update-passes.md#changes) a batch takes about 4 ms more per 20M values, and a change, whose codes need 16 bits, about 13.
The tables take up to 1 MB per peer. The largest peak RSS of those runs was 454, 421 and 463 MiB against 413, 401 and 395, at a mean that was 0 to 10 MiB higher. I did not find the cause, and later runs had 379 to 424.
A running sum now bounds 16-bit codes by their largest value, since heavy tails need them more often.

## Not built
| option | why not |
| --- | --- |
| Another split of the error between batch and change | With a downlink of three times the uplink, the best ratio of their variances is 3, and it is 3.4 |
| A trellis or lattice quantizer | At most 0.25 bits, and no vectorized search in NumPy |
| Error feedback | No error may carry over to a later round |
