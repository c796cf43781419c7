# An adapter's prefix made a valid metric name too long

- **Found by** a lead from an independent test, which the test below confirmed.
- **Symptom.** `train_` took a name of 59 to 64 characters past the limit at which the peer refuses an update.
- **Cause.** The adapters ignored that limit.
- **Fix.** The end of such a name is replaced with a checksum of the whole name, which is the same on every peer.
- **Cost.** None.
- **Test.** `test_prefixed_names_are_distinct_and_within_the_length_limit`.
