# A lower heartbeat never committed with short rounds and a member off

**Found by** simulator seed 700003284 (`--peers 5:20 --changes 0.8`). The change waited for ever, with "the change cannot be proposed in round N".

**Cause.** The round-trip times were measured before each offer. An absent member made that take a request timeout, after which the offer named a round that was over.

**Fix.** They are measured once per command. The fix has no cost.

**Test.** `test_heartbeat_interval_is_lowered_while_a_member_is_off_and_rounds_are_short`.
