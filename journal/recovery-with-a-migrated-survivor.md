# A survivor from an older release never adopted the recovery

**Found by** an independent test of `recover` on real processes. The command succeeded, and the fleet stayed stopped.

**Cause.** The survivor had been off since a round of store version 2. It waited for a proof of its ancestry, whose holders were the lost peers, and the new quorum needed it.

**Fix.** A peer needs no proof for the signed recovery that froze it, or at its provisioned round. A record that contradicts its own still stops it.

That exemption let a survivor of another branch in, as an independent test showed: its rounds then replaced saved ones, although two surviving records differed.
The survey now compares the latest round that both sides store, and refuses (`test_recovery_refuses_a_survivor_of_another_migrated_branch`).

**Cost.** If such a survivor is on another branch from before the upgrade, and no other survivor has a record that shows it, that fork is not reported, and its rounds stand in for the lost ones. It has the files of an ordinary survivor.

**Test.** `test_survivor_adopts_a_recovery_although_no_record_proves_its_migrated_round`.
