# A delta of -0.0 stopped training

**Found by** an independent test. With default settings, a tensor of up to 5 values whose delta was all zeros with a -0.0 got 503 for ever. The box was named as faulty, and its trainer retried in silence: 5, 5, 5, 0, 0, 0 updates per round.

**Cause.** `ChunkCodec.encode` omits an all-zero piece. If the table then costs more than the piece saves, it falls back to a raw chunk, which it rebuilt from the pieces, with +0.0. `encode_update` reuses the digests of the vector for raw chunks, so the read-back failed.
Three further mistakes turned that into a stop: any failed read-back was a fault of the machine, a 503, and retried without a trace.

**Fix.**

- A lossless raw chunk is the input itself. Hashing every update twice would also have worked, at the cost of a pass over it.
- The encoding is deterministic, so `Updates.submit` repeats one that fails its verification. The same error again follows from the input, provided that a fixed reference update encodes correctly: 422, and no fault. Any other result shows a fault of the machine.
  Without the reference, the simulator's permanently faulty coder got 422 for valid updates.
- After 30 s of 503, the runner shows the error in `status`. Once a further round commits it abandons the update, unless the peer has stored it.
- `Client` logs a warning for each minute of retries. Its caller decides when to give up, by `timeout`.

**The other retry loops.**

| loop | after an error that repeats |
| --- | --- |
| A relay's sum | Sends the inputs on one by one, unrounded |
| An update's second copy, an upload | Carry acknowledged updates, so they must not give up. They change the receiver, and the update stays listed as `deferred` |
| A hub's shard | The coordinator replaces the hub. A review found that the hub **cached a failure**, and gave it to an equal request of a later plan or ballot, so that a healthy peer was excluded. Only a finished shard is kept now |
| A hub's read of a partial sum | Outlived the hub's exclusion until the commit. The plan that excludes the hub now cancels it |
| A download, an addition, a model's write | Take another source, or show `storage_error` |

A relay or hub still takes a sum that fails its checksum for a fault. No input is known to cause one: the property test below has no such failure.

**Cost.** None without an error.

**Tests.** `tests/simulation/test_unusual_deltas.py` sends signed zeros, subnormal and huge values, in tensors of 1 to 8 values and rounded ones, from a delta file to the commit. Without the fix, 7 of its 20 `exact` seeds fail.
Also `test_stalled_submission_is_reported_and_abandoned_for_a_newer_round` and `test_submission_is_retried_with_a_warning`.
