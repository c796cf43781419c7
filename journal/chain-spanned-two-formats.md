# A chain of deltas that spanned two formats rebuilt another model

- **Found by** an independent test. In `compact`, a site was off while `model set` gave the current bytes other statistics or ties. After the next round and a clean restart, its importer called the latest round damaged, and downloaded it again. The holders write their copies from memory, so no round was lost.
- **Cause.** A replacement with its parent's bytes is an empty step, so a chain can continue across it. The rebuild used the kinds of the chain's first delta for all of them.
- **The same mistake elsewhere.** A catch-up across such a round stored the older deltas with the new kinds.
- **Fix.** The rebuild uses the kinds in each delta's own file, which also reads the chains that earlier releases wrote. A catch-up uses no delta from before the latest replacement.
- **Cost.** A box that missed a trained round and then such a replacement downloads the whole model, as after any other replacement.
- **Tests.** `test_chain_with_deltas_of_two_formats_rebuilds_its_model` and `test_catch_up_adds_no_delta_of_the_earlier_format`.
