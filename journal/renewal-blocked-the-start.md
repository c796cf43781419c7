# A failed renewal left a peer that could not start

**Found by** an independent test of the certificates, with `peer.key` as a bind mount.

**Cause.** The renewal wrote `peer.pending` before it knew that both files can be replaced, and every later start failed on the same rename.

**Fix.** It first replaces each file by its own content. **Cost.** Four more fsyncs per renewal; the test of interruptions covers them too.

**Test.** `test_failed_replacement_of_a_bind_mount_leaves_the_peer_able_to_start` in `tests/security/test_credentials.py`.
