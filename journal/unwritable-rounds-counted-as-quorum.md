# A majority that could not store a model counted as a quorum

- **Found by** an independent test of the alerts. With `rounds/` unwritable on 3 of 5 peers, nothing committed, and `hubfleet_has_quorum` stayed 1.
- **Cause.** A failed model write sets `storage_error`, and the next write of the state file cleared it. So those peers promised between their failures.
  A minority did not, since each commit of the others gave it a record to write.
- **Fix.** After a failed model write, `storage_error` lasts until a small file can be written in `rounds/`. A lack of space keeps its own handling.
  On real processes with `chattr +i`, the metric fell to 0 after 3 s (heartbeat 0.4 s), and the round committed 0.4 s after the repair.
- **Cost.** Such a peer is treated like any with a failing disk for the whole fault: it gives no promise and takes no update.
- **Test.** `test_majority_that_cannot_store_a_model_is_no_quorum`.
