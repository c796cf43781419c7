# `status` was `healthy` while a peer lagged by minutes

**Found by** an independent test of the monitoring, with a downlink below the needed rate.

**Cause.** No condition compared the held round with the committed one.

**Fix.** A peer that lacks a round 60 s after it learnt of the commit sends a notice. **Cost.** None.

**Test.** `test_peer_is_named_once_it_has_lacked_a_round_for_the_catch_up_limit`.
