# A damaged model was kept for readers that it could not serve

**Found by** CI, after other changes of timing: `test_retention_deletes_a_damaged_model_that_no_repair_has_replaced` still found the file four rounds after it had expired.

**Cause.** An expired model stays for 25 s after its last read, so that a slow peer can finish. In this run the holder had served the pinned round just before the damage. The rule did not ask whether the copy was still usable.

**Fix.** Only a usable model is kept for its readers. It costs nothing. The test is unchanged.
