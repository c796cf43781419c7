# A lost box did not halt if the recovery enrolled its row again

**Found by** an independent test of the recovery fixes.

**How it shows.** The survivor has missed a `members add`, and `recover --inventory` enrols the same rows, which get the same ids. The old boxes are shown the
signed recovery and go on committing in the abandoned history.

**Cause.** A box took an equal member in the recovery for itself.

**Fix.** It also compares the key generation, which the recovery raises for each new member. **Cost.** None.

**Test.** `test_lost_peer_halts_although_the_recovery_enrols_an_equal_member`
