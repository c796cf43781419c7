# A survivor from an older release never adopted the recovery

**Found by** an independent test of `recover` on real processes. The command succeeded, and the fleet stayed stopped.

**Cause.** The survivor had been off since a round of store version 2. It waited for a proof of its ancestry, whose holders were the lost peers, and the new quorum needed it.

**Fix.** A peer needs no proof for the signed recovery that froze it, or at its provisioned round. A record that contradicts its own still stops it.

**Cost.** If such a survivor is on another branch from before the upgrade, and no other survivor has a record that shows it, that fork is not reported.

**Test.** `test_survivor_adopts_a_recovery_although_no_record_proves_its_migrated_round`.
