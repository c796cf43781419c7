# A renewal that filled the disk left a peer that could not start

**Found by** an independent test of the certificates, with one free block.

**Cause.** `peer.pending` took the last block, and every later start needed another to write `peer.key`.

**Fix.** The renewal writes both new files before `peer.pending`, so a start only renames them. The first version let a repeated renewal reuse a
temporary file too. An independent test of the fix showed that this destroys `peer.key` if the first fsync has failed. Now a renewal always writes new files, and removes one that fails.

**Cost.** One more block and one more fsync per renewal. The test of interruptions covers it too.

**Test.** `test_replacement_that_fills_the_disk_leaves_the_peer_able_to_start` and `test_retry_publishes_no_file_whose_fsync_has_failed` in `tests/security/test_credentials.py`.
