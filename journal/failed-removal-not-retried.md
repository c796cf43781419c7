# A failed deletion was never repeated

**Found by** reading the code of the round store.

**How it showed.** If `unlink` failed during a prune, the file kept its space until the next start.

**Cause.** The round had already left the index.

**Fix.** The store remembers the names, and tries again in each failure timeout, unless the file has been stored again. A repeated failure does not restart the verification of the archive.

**Test.** `test_failed_removal_of_a_pruned_model_is_retried`.
