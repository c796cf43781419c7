# Lagging sites kept many deltas in the memory of other peers

**Found by** an independent stress test.

**How it showed.** With short rounds and four slow sites, a fast peer used 511 MB for a model of 32 MB. The documented need is 361 MB.

**Cause.** A peer kept the delta of every round of which anyone had read a chunk in the last 25 s, also a chunk of the model file.

**Fix.** Besides the newest delta, it keeps the one that a slow neighbour has read last. The same case peaked at 288 MB (one run).

**Cost.** The reader of any further delta starts again with the latest model.

**Test.** `test_deltas_in_memory_do_not_grow_with_the_lagging_sites`.
