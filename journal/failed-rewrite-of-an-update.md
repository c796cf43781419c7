# An intact update was not included if its file could not be rewritten

- **Found by** reading the vector store, and reproduced in the simulator with the last reachable copy.
- **Cause.** A file of store version 2 and a damaged trailer are written again. A failure of that write counted as a failed read, so the update was not loaded, dropped or no longer offered.
- **Fix.** Both use one pending rewrite, which each periodic check retries. Until it succeeds, the update is sent on but confirms no copy, so a further peer takes one.
- **Cost.** One failing write every 2 heartbeats. A repeated submission of that update fails meanwhile.
- **Tests.** `test_last_copy_of_an_update_is_included_although_its_rewrite_fails` and the one after it.
