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

## Tried and dropped
- A 4 MiB read buffer in aiohttp: the server's CPU time per 80 MB body rose from about 60 ms to 80 to 100 ms.
- `np.multiply` with a float64 output instead of a conversion and a multiplication in `sum_weighted`: 6.5 ms against 5.8 ms
  for 8 terms of 1M floats. Blocks of 8,192 to 65,536 values differed by under 30%, and 32,768 was the best.
- Not built: reading the body past aiohttp's parser, straight into the buffer. It would save two of the server's three
  copies, but leaves the parser's state wrong for the next request of the connection.
