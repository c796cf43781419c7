# `audit --fleet-directory` failed once a removed box's address was reused

**Found by** an independent test of the operator's tools: it exited with a token error.

**Cause.** The audit took whoever answered at a directory's API address for that peer. **Fix.** It skips a directory whose address another name answers. **Cost.** None.

**Test.** `test_directory_whose_api_address_another_peer_uses_is_skipped` in `tests/cluster/test_audit.py`.
