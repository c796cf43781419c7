# Runs of chunks in a small model

**Problem.** 500 peers with 1M floats take 3.2 s per round in `compact`, against a target of 2.8 s, which needs about 15% less CPU time.
[A third of the vector work](fixed-cost-of-a-round.md) at that size is a fixed cost per chunk and piece: 31 chunks of 128 KiB, with 85 pieces of 111 tensors.

**Result: about 2 ms of 130, so the target is still missed.** That is below the noise of a whole fleet, and was not measured with 500 peers.

## Changes
- `ModelBuilder` decodes up to 1 MiB of consecutive chunks, checks them against the checksum in one call, and then adds and hashes them. A wrong, corrupt or NaN chunk is still named alone.
  An empty chunk is checked without allocating its zeros. A chunk above 512 KiB, as in an 80 MB model, is a run of its own.
- `Layout.subtract_tensors` enters `np.errstate` once, instead of once per tensor.

Old and new alternately in one process, with 32 MB of other data written in between, on a VM at a load average of over 100. The figure is the median ratio of the CPU times in 60 pairs (12 at 20M). The hashes of the results are equal.

| floats | 200k | 1M | 4M | 20M |
| --- | --- | --- | --- | --- |
| Decoding, checking, adding and hashing a delta | 0.80 | 0.91 | 0.91 | 0.99 |
| Subtracting the weights | 0.81 | 0.85 | 0.95 | 0.98 |

Real processes, 50 peers of each version side by side on 10 cores, `compact`, every round verified, in ms of CPU per peer and round:

| | old to new |
| --- | --- |
| The `add_chunks` jobs | 13.5 to 11.9, 13.8 to 12.3, 15.6 to 12.4 |
| The unchanged `encode_update` job, as a control | 12.7 to 12.8, 13.3 to 13.5, 14.2 to 14.0 |
| The whole process, in those runs | 128 to 130, 139 to 140, 155 to 138 |
| The whole process, in three runs without the profiler | 116 to 119, 145 to 139, 146 to 151 |

## Tried and dropped
| idea | result |
| --- | --- |
| Runs in the encoder, with one `measure_range` per run | A ratio of 0.96 to 0.99 in `compact`, and 0.95 to 1.03 in `exact`. Its fixed cost is per piece, since each has its own step and dither |
| Runs of 256 KiB, 512 KiB or 2 MiB in the addition | 0.94, 0.89 to 0.93, and 0.88, against 0.88 to 0.91 with 1 MiB. 2 MiB exceed the L2 cache |
| Joining a run into one buffer | 0.88, but it copies raw chunks, and a NaN no longer identifies its chunk |

## What stands in the way
The profile is flat. Of 118 ms with 50 peers, the event loop has 58, the addition 13, the encoder 12, storing and verifying updates 10, a relay's sums 4, and the check of the parent's files 3.
The other suspects are small: `Relay._update_speculation` 1.0 ms, `load_model` 1.0, the elections' cycles 0.8, the stable path 0.7, and `_choose_target` 0.6. None was changed.
The benchmark's synthetic training is 1.1 to 1.7 ms when timed alone, so the workload does not explain the gap either.

In `exact`, scratch files already never reach the disk, and the stable path already skips rounds. Skipping more would only make the served model older.
