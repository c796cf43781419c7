# What the adapters and the API add to an update

## Problem
At 80 MB, the `Client` path took about 20 times as long as one copy of the bytes. docs/training.md has the present figures.

## Changes
| step | before | now |
| --- | --- | --- |
| `compute_delta` | Serialized the base model (two copies) to get its layout | One subtraction, from the caller's arrays |
| `submit_update` | Serialized the delta (two copies) | Sends the header and views of the arrays |
| request body | A growing `bytearray`, then a copy into the vector | One buffer, which becomes the vector |
| norm | Converted to float64, squared and summed | One float32 dot product per block, with float64 only after an overflow or underflow |
| `wait_for_model` | SHA-256 and a copy | Reads into the final buffer. The peer has verified the model, so only a remote one is hashed again |
| `TorchTrainer` | Copied the shared model, then `load_state_dict` copied it again | Loads from the read-only mapping |

Medians at 80 MB on a busy machine, before and after: `compute_delta` 144 to 163 ms and 17 to 20 ms, the API's share of a
submission 329 to 539 ms and 152 to 165 ms, `wait_for_model` 205 to 226 ms and 95 to 127 ms. The gain of `TorchTrainer`,
one copy, was within the noise. The norm of 1M floats fell from 0.6 to 0.8 ms to 0.13 ms.

## Wrong guess: huge pages are always faster
With `np.empty`, which asks for huge pages, the best time of `wait_for_model` fell to 40 ms, but its median rose to over
300 ms. Filling 80 MB took 23 ms the first time and 281 to 351 ms after each pause of a few seconds, against 65 to 89 ms
with a `bytearray`. The VM has free page reporting, so the likely cause is that large free blocks go back to the host.
Buffers that are allocated right after a wait therefore use small pages. That costs about 50 to 80 ms in the best case,
and halves the median.

## Second pass: the page faults were the cost
The API still took 15 copies' time. Single operations on 80 MB showed where it went:

| operation | ms |
| --- | --- |
| Copy into new small pages | 55 |
| Copy into pages that were used before | 6.6 |
| `write` to a memfd file, and `read` from it | 19 and 13 |
| Copy through a lasting mapping of that file | 7.7 |

`BufferRecycler` keeps a buffer's pages when its last view is gone, so no caller has to release anything, and a user who keeps
a model keeps its content. The peer also mapped the two files that it shares with the trainer, which was undone (see below). Medians in ms,
alternated on a busy machine, three runs before and four after:

| step | before | after |
| --- | --- | --- |
| `wait_for_model` | 80 to 102 | 45 to 57 |
| The API's share of a submission | 135 to 182 | 55 to 76 |
| Up to the acknowledgement | 415 to 503 | 320 to 402 |
| Plain trainer | 54 to 101 | 37 to 58 |
| `TorchTrainer` | 58 to 210 | 34 to 53 |
| `compute_delta` | 12 to 17 | 13 to 17 |

The API's gain is the recycler's alone. The plain trainer's is the mapping's: with the recycler alone it took 57 ms against 56,
since back-to-back fits get their huge pages quickly. The recycler stays there and in `compute_delta` for the call after a pause,
which took up to 247 and 421 ms before, and up to 77 and 117 ms now. The price is one idle buffer for each of its users.

The API is now at the sum of a loopback transfer, the hash and the norm. The adapter is still four passes, not one: into shared
memory, into the trainer's tensors, the subtraction, and out of the trainer's reach. Only giving up the isolation removes any.

### Wrong guess: the mapping is free
Its pages exist anyway, but they count as the peer's resident memory, and the limit is 500 MB. Peak RSS of the largest of 12 real
peers over 4 rounds at 80 MB, one run each:

| source of updates | MB |
| --- | --- |
| Trainer process, with the mapping and a recycled vector (cf57326) | 617 |
| Trainer process, with `write` and `read` again | 378 |
| HTTP client, with a recycled body | 459 |
| Built-in trainer, with a recycled copy | 461 |

So the mapping and the recycled vector are gone, and with them the adapter's gain: 96 and 101 ms for a plain trainer, alternated with
65 to 96 ms for release 0.2.0. A third run did not end within its limit of 40 s.

Twelve peers were too few. In the `memory` scenario, with 40 peers and relays on two levels, the recycled copy took the peak to 571 MB, and
without it the peak is 457 MB (both less the benchmark's noise table). So the peer now recycles nothing, which also gives up the API's gain. Only
the `Client` and `compute_delta` recycle, in the user's process.

## Tried and dropped
- The norm and the hash in one pass of 512 KiB blocks: 21 ms against 24 at 80 MB, and 1.34 against 1.31 at 4 MB with cold caches.
  The hash is bound by computation. Copy, noise and subtraction take 0.5, 0.7 and 0.3 ms of a 4 MB update on one core.
- `MADV_FREE` on an idle buffer, so that the kernel can take it back: the next copy took 12.6 ms instead of 6.6. With huge pages it
  was free, but the slowest call then took 340 to 490 ms.
- A 4 MiB read buffer in aiohttp: the server's CPU time per 80 MB body rose from about 60 ms to 80 to 100 ms.
- `np.multiply` with a float64 output instead of a conversion and a multiplication in `sum_weighted`: 6.5 ms against 5.8 ms
  for 8 terms of 1M floats. Blocks of 8,192 to 65,536 values differed by under 30%, and 32,768 was the best.
- Not built: reading the body past aiohttp's parser, straight into the buffer. It would save two of the server's three
  copies, but leaves the parser's state wrong for the next request of the connection.

## Costs in release 0.2.4

Milliseconds for a model of 20M float32 parameters (80 MB), without the training itself, on release 0.2.4 or earlier. Each figure is the range of
the medians of three runs (two for `TorchTrainer`) of `python -m benchmarks.update_costs --repeats 5`, with real processes on a busy 32-core AMD EPYC VM.

| step | time | work |
| --- | --- | --- |
| From the peer's model to the peer's delta through `TorchTrainer` | 87 to 99 | three copies and a subtraction |
| The same through a plain `Trainer`, whose path `FlowerTrainer` shares | 91 to 105 | the same |
| `Client.wait_for_model` | 47 to 49 | one transfer |
| `compute_delta` | 16 to 21 | one subtraction |
| `Client.submit_update`, up to the checks | 164 to 181 | one transfer into new pages, the norm and the hash |
| `Client.submit_update`, up to the acknowledgement | 504 to 539 | also a TLS transfer, and two durable copies in sequence |

| single operation on the same bytes | time |
| --- | --- |
| Copy into memory that is in use | 10 to 12 |
| Transfer between two threads over plain loopback TCP | 46 to 55 |
| BLAKE3 in 32 KiB blocks | 20 to 23 |
| Norm, which is also the check for NaN | 5 to 6 |
| Write and fsync | 43 to 48 |

A `Client` and `compute_delta` each keep one released buffer for the next update. The first two calls,
and every call while you hold on to all earlier results, take about 50 ms more for new pages.
