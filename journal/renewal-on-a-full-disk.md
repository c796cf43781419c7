# A renewal that filled the disk left a peer that could not start

**Found by** an independent test of the certificates, with one free block.

**Cause.** `peer.pending` took the last block, and every later start needed another to write `peer.key`.

**Fix.** The renewal writes both new files before `peer.pending`, so a start only renames them.

**Cost.** One more block and one more fsync per renewal. The test of interruptions covers it too.

**Test.** `test_replacement_that_fills_the_disk_leaves_the_peer_able_to_start` in `tests/security/test_credentials.py`.
