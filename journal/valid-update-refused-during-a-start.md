# A starting peer refused a valid update with 422

- **Found by** an independent test: after any `model set` with other tensors, about 1% of the submissions that were retried across a restart got 422 with round 0's shape, and the documented loop discarded them.
- **Cause.** Every process first served its API from a `Peer` with the provisioned format, and restarted once it had read its state file. In between, the ledger knew the base round, and the layout was the old one.
- **Fix.** The process reads the ledger before it builds the `Peer` that runs, so it starts once. That read has 1 s, since a peer with a hung disk must still listen and answer `status`.
  A stored record can also be ahead of the state file. So the API gives 503 for any body that does not fit until the store is open, from which point the format is that of the ledger.
- **Elsewhere.** The trainer also started with the provisioned layout, and now waits for the store. The memory check used that layout too.
- **Cost.** The state file is read twice at a start.
- **Test.** `test_new_process_has_the_stored_format_and_refuses_no_update_before_its_store_is_open`.
