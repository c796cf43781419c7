# Integer changes above 2^63

- **Found by** an independent test of the clients: a uint64 set to 0xf000000000000000 committed as 0x7ffffffffffff800.
- **Cause.** `compute_delta` clipped to int64, since a delta file allowed only integer dtypes for an integer tensor.
- **Fix.** Such a delta stays float64, which a peer accepts for a 64-bit integer tensor if its values are integral and one reaches 2^63.
- **Cost and limits.** Older peers refuse such a delta. The mean of equal deltas is in [inexact-integer-mean.md](inexact-integer-mean.md).
- **Test.** tests/unit/model/test_extreme_tensors.py
