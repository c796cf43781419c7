# The chunk format

**Problem.** A float32 round moves 80 MB over each 10 Mbit/s link, in 85 s, and most of those bits are below the noise of training. A frozen tensor costs as much as a trained one.

**Design.** A chunk is encoded on its own, and each tensor's part of it is all-zero, raw, or rounded (`codec/chunks.py`). The size tells the format, and an encoding is never larger than the values.
A dense exact chunk is therefore its own bytes: no copy, no header, and the files of earlier releases are valid encodings.

## The step
| option | result |
| --- | --- |
| A power of two | Not built. The step would vary by a factor of 2 around its target: rounding down costs half a bit on average, and rounding to the nearest lets the error exceed half of the change |
| 8 significant bits | Chosen. A code has at most 15 bits, so the product is still exact in float32, and the step is within 1% of its target |
| One step per tensor | Not built. A hub has only its shard of a tensor, so the RMS is that of the tensor's part of the chunk |

The stated error is the exact variance for the steps used, the sum of `a * (step - a)` over the residuals `a`. The worst case, a quarter of the squared step, overstates a dense tensor's error by 22%, and a sparse one's by far more.
The same residuals check the arithmetic.

## The dither
Per 20M values on one core, `Generator.random` in float32 takes 76 ms, and 32 raw bits per value 43 ms, with PCG64 as with SFC64. The codec draws 16 bits per value. Alone they would lose any step below 2^-17 of a large
neighbour's, for ever. So the lower bits are drawn once per block, which makes each value's dither exactly uniform.

## Entropy coding
Bits per value for Student's t with 5.5 degrees of freedom, by the bits of a packed symbol. In brackets, Zstandard's plain level 1 where it differs: it finds matches among random symbols, which cost bytes and up to three times the time.

| step / RMS | entropy | 8 bits | 4 bits | 2 bits |
| --- | --- | --- | --- | --- |
| 0.25 | 4.00 | **4.06** | 4.15 | 5.16 |
| 0.5 | 3.03 | 3.10 (3.33) | **3.08** | 3.95 |
| 1 | 2.12 | 2.31 (2.71) | **2.18** | 2.44 |
| 2 | 1.40 | 1.93 (2.09) | 1.47 (1.59) | **1.46** |
| 4 | 0.88 | 1.54 (1.62) | 1.09 (1.24) | **0.93** (0.97) |

The mean square of a sample of the codes selects the width. The first limit for 2 bits, 0.7, was 8% above the entropy at a step of 1.4. A byte takes its symbols from equal parts of the array and not from neighbours,
so packing and unpacking are contiguous vector operations, without a lookup table.

Per 20M values, in CPU time on a loaded machine: lossless encoding 10 ms; rounding, its check and encoding 135 to 175 ms; decoding 35 to 55 ms.
