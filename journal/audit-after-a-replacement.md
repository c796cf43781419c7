# `audit` checked nothing after `members replace --output-directory`

**Found by** an independent test of operator commands in sequence: it ended with a 401 that named no peer.

**Cause.** The new box has the old directory's name and address, and another token. Only the status is public.

**Fix.** A peer that refuses the token is listed as skipped, and its status is not used. If every peer is skipped, the command still fails.

**Cost.** None.

**Test.** `test_peer_that_refuses_its_token_is_skipped`
