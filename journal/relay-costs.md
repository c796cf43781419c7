# What an input costs a relay and a hub

**Problem.** The collection was 20 of the 24 s of the [round of 4,000 peers with 80 MB](where-the-time-goes.md). Verifying and adding inputs had a quarter of the samples of relays and hubs, and [both queue behind that work](intake-waits.md).

## The limit
Milliseconds per input of 20M values, from a profile of `python -m benchmarks.relay` on a shared Xeon VM.

| pass | before | limit with NumPy | what sets the limit |
| --- | --- | --- | --- |
| Decoding | 42 | 25 | Zstandard's Huffman decoder |
| The checksum | 27 | 5 | A cast of the codes to float32 |
| The sum | 45 | 9 | A cast to float64. The other 36 ms were a product, and a pass over a total of 160 MB with its page faults |
| Writing, reading back, and two digests | 19 | 19 | |
| All, with the interpreter | 145 | 58 | |

## Changes
| change | by itself |
| --- | --- |
| **One thread for a relay's inputs,** in a queue apart from the shards | The batch of a site of 30 is 0.8 to 1.0 s earlier ([three pairs of real fleets](intake-waits.md#options-in-a-real-fleet)) |
| **The codes wait in memory, and one matrix product adds up to 12 inputs.** Every partial sum is exact, so the order of BLAS changes no bit | The table below |
| **One running sum per base round.** After an outage, 300 stale batches had another factor, so a hub subtracted and added each, for 10 s | With half of a hub's batches stale, its sum after the close takes 0.12, 0.13 and 0.15 s of CPU instead of 1.13, 1.35 and 1.29 |

CPU seconds, old (`c4718698`) and new (`d536e8c9`) side by side at a load average of 60 to 80, three runs. Both have the checksum in float32, and each run verifies its sum.

| `benchmarks.relay`, `benchmarks.reduction --hub 9` | old, on arrival | new | old, after the last input | new |
| --- | --- | --- | --- | --- |
| 2 inputs | 0.12, 0.18, 0.19 | 0.15, 0.20, 0.20 | 0.38, 0.51, 0.52 | 0.30, 0.40, 0.38 |
| 4 inputs | 0.51, 0.68, 0.55 | 0.30, 0.39, 0.34 | 0.36, 0.46, 0.45 | 0.37, 0.44, 0.42 |
| 8 inputs | 0.87, 1.08, 1.16 | 0.60, 0.76, 0.78 | 0.36, 0.49, 0.40 | 0.43, 0.41, 0.50 |
| 16 inputs | 1.74, 2.02, 1.95 | 1.50, 2.02, 1.75 | 0.42, 0.50, 0.44 | 0.32, 0.33, 0.35 |
| A hub's 300 batches | 1.95, 2.00, 1.95 | 1.71, 1.78, 2.07 | 0.09, 0.09, 0.10 | 0.11, 0.09, 0.12 |

So a relay with 4 or 8 inputs saves a fifth of its time, and a hub a tenth or nothing. An input now takes about 100 ms with its share of the sum, spread evenly over the passes.
**The cost is memory:** 20 MB per input instead of 160 MB from the third, but up to 220 MiB. A relay of a vector above that size keeps nothing, and decodes its inputs twice.

## In a real fleet
`experiments/relay_fleet.py 1x63@500,1x13@100,5x2@15,5x2@500 --hub-count 2`: 96 processes on 24 cores with shaped links and a tmpfs, alternated, the mean of 3 rounds. The runs did not check the models.
The newer commit also has the faster checksum and encoder of each box. The host was overloaded, so only the direction is certain.

| commit, run | the large site's mean acknowledgement | its batch encoded | the close | the VM's wait for its host, s |
| --- | --- | --- | --- | --- |
| `c853500a`, 1 | 9.3 | 14.9 | 15.2 | 435 |
| `d536e8c9`, 1 | 5.7 | 9.7 | 10.1 | 281 |
| `c853500a`, 2 | 5.9 | 10.0 | 10.2 | 117 |
| `d536e8c9`, 2 | 6.1 | 9.5 | 9.8 | 226 |
| `c853500a`, 3 | 6.3 | 11.1 | 11.3 | 215 |
| `d536e8c9`, 3 | 3.9 | 6.3 | 6.8 | 80 |

## With 4,000 peers
One run on 125 machines at `50254433`, which has these changes, the reverted one below, and those to the boxes and the dissemination, had rounds of 17.4, 17.6 and 19.7 s. **That misses the target of 15 s.**

- The last batch to be encoded usually comes from a site of 28 to 63 boxes, mostly on a VM with much stolen time. There an input takes 0.38 s and a rounding 1.4 s, against 0.1 and 0.42 s. Both are slower by the same factor, so the GIL is no longer the likely cause.
- Such a site's serial work is 8 inputs, a rounding, 3 to 7 batches and another rounding. Most cores are idle meanwhile. Only several cores per relay, or a sum that is split by shard over the site, would shorten it much.
- In 2 of 4 rounds, one hub on a slow VM took only 20 shards per second.

## What failed
**Relays that finish in turn** (`experiments/staggered_relays.patch`, for `ca7e7ef2`). In a site of 31, the relays get 8, 6, 5 and 4 inputs instead of 9, 8 and 6, so that their batches do not queue at the root.
With simultaneous hand-ins that saves a fifth of the serial work, by calculation. But hand-ins are seconds apart, and the last one decides.
A queueing model with the hand-ins of the 4,000 peers gives a mean gain of 0.04 s on a usual VM, and 0.53 s on the slowest. In six pairs of fleets side by side, a site of 31 had its batch 0.49, 0.11, 0.09, 0.08, 0.00 and -0.22 s earlier.
That is within the noise, and the tree costs a further relay's rounding, and one more batch at the root in the exact precision.

**Inputs that wait for the relay's own encoding** (`bc77e879`, reverted). In one process, the own update was ready after 0.2 s instead of 0.56, with 300 context switches instead of 13,000, and 0.2 s less CPU time.
But in six pairs of fleets side by side, a site of 28 on 8 cores had its batch +0.29, -0.19, -0.17, +0.04, +0.18 and -0.03 s later. With four boxes per core, the first 3 of its 4.5 s are the work of all boxes, in whatever order.

## Not built
| option | why not |
| --- | --- |
| Another `FAN_IN` | By calculation. With 0.2 s per input and 0.55 s per rounding, a site of 96 needs 4.3 s with 8, and 4.1 to 4.8 s with 4, which also doubles the roundings |
| More hubs by default for a large model | `--hub-count 41` gives 4,000 peers with 80 MB two groups, which halves a hub's sites. It has not run at that size. The tail above bounds its gain to 0 to 1 s, and it adds partial sums after the close |
| Uploading a batch while it is encoded | Its id covers the checksum and the sizes of all chunks. The gain is at most one rounding |
| A float32 total | No faster than the matrix product, and it depends on the order of arrival |
| A first upload window from the stated rate | About 230 of a hub's 2,000 messages. A rate that is stated too high would queue seconds of data |
| Earlier TLS handshakes | A site's root already dials its hubs at the round's first heartbeat |
