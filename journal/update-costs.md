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
The two buffers that are allocated right after a wait, the client's model and the request body, therefore use small pages.
That costs about 50 to 80 ms in the best case, and halves the median.

## Tried and dropped
- A 4 MiB read buffer in aiohttp: the server's CPU time per 80 MB body rose from about 60 ms to 80 to 100 ms.
- `np.multiply` with a float64 output instead of a conversion and a multiplication in `sum_weighted`: 6.5 ms against 5.8 ms
  for 8 terms of 1M floats. Blocks of 8,192 to 65,536 values differed by under 30%, and 32,768 was the best.
- Not built: reading the body past aiohttp's parser, straight into the buffer. It would save two of the server's three
  copies, but leaves the parser's state wrong for the next request of the connection.
