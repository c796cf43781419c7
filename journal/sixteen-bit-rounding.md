# Rounding of 16-bit tensors

## Problem
The next model was `model + mean`, rounded to the nearest value of the tensor's dtype. In late training a round's mean is
smaller than the spacing of float16 or bfloat16, and the error has the same sign in every round. On 5 real peers, 100
rounds with a mean of 0.4 spacings left a float16 value at 1.0 instead of 1.039. A mean of 0.64 spacings counts as 1.

## Options
| option | |
| --- | --- |
| A float32 master copy, or a residual per value | Exact, but it is committed state: it triples the bytes that every peer downloads and stores, and a residual that only the coordinator holds is lost when the hubs rotate. Not built |
| Random rounding, seeded by the round | No bias, but the error is a random walk |
| **A golden-ratio dither** | The threshold of value `i` in round `r` is the fraction of `r / 1.618... + i * 0.414...`. Any run of rounds covers [0, 1) almost evenly, so the errors of a steady update cancel |

`python -m experiments.sixteen_bit_rounding`, in one process: 10,000 float16 values, each with a delta from a normal
distribution in every round. All figures are in spacings.

| delta's mean | delta's deviation | rule | mean error, 1,000 rounds | RMS error, 100 rounds | RMS error, 1,000 rounds |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 0 | nearest | -400 | 40 | 400 |
| 0.4 | 0 | random | 0.05 | 4.91 | 15.49 |
| 0.4 | 0 | golden ratio | 0.00 | 0.72 | 0.59 |
| 0.01 | 0 | nearest | -10 | 1 | 10 |
| 0.01 | 0 | random | 0.04 | 0.98 | 3.09 |
| 0.01 | 0 | golden ratio | 0.00 | 0.53 | 0.47 |
| 0.1 | 0.1 | nearest | -99.94 | 10.06 | 99.99 |
| 0.1 | 0.1 | random | 0.10 | 3.08 | 9.94 |
| 0.1 | 0.1 | golden ratio | 0.01 | 2.24 | 6.82 |
| 0.1 | 1 | nearest | -0.14 | 2.89 | 9.07 |
| 0.1 | 1 | random | 0.28 | 4.08 | 12.84 |
| 0.1 | 1 | golden ratio | -0.04 | 2.90 | 9.05 |

## Choice
The golden-ratio dither. Its error is bounded for a steady update. For noisy updates it is still a random walk, but no larger
than that of rounding to the nearest, whereas random rounding adds 40%. One round's error can now reach a whole spacing instead of half.

- The index is counted within the tensor, so tied tensors get the same thresholds. Adjacent 16-bit tensors are therefore no longer processed as one.
- A representable sum is never moved, so a value without an update keeps its bits. A test of that over all 16-bit values found that
  `-0.0 + 0.0` had been changing the sign of pruned weights, in every dtype.
- Integers keep `round(mean)`, and float32 its rounding to the nearest: their results are documented as exact.
- A trainer's delta of a 16-bit tensor was already computed and stored in float32.

Cost on the coordinator, in CPU milliseconds for 20M values (6 alternating runs on a loaded machine): float16 85 to 135 before and 244 to 341 now,
bfloat16 256 to 331 and 313 to 409, float32 14 to 25 and 15 to 24.
