# An update that got 503 could supersede an acknowledged one

- **Found by** an independent reading of the vector store. In the simulator, other content for the same base round was acknowledged after a failed fsync of `updates/`.
- **Cause.** The first file already had its final name. The peer forgot it, and a restart loaded both.
- **Fix.** The file counts as a pending update, and is loaded once an fsync of the directory succeeds.
- **Cost.** Other content for that base round gets 409, as after any 503 that leaves the update pending.
- **Test.** `test_update_whose_directory_fsync_failed_cannot_supersede_an_acknowledged_one`.
