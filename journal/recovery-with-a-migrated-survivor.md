# A survivor from an older release never adopted the recovery

**Found by** an independent test of `recover` on real processes. The command succeeded, and the fleet stayed stopped.

**Cause.** The survivor had been off since a round of store version 2. It waited for a proof of its ancestry, whose holders were the lost peers, and the new quorum needed it.

**Fix.** A peer needs no proof for the signed recovery that froze it, or at its provisioned round. A record that contradicts its own still stops it.

That exemption let a survivor of another branch in, as an independent test showed: its rounds then replaced saved ones, although two surviving records differed.
The survey now compares the latest round that both sides store, and refuses (`test_recovery_refuses_a_survivor_of_another_migrated_branch`).

That comparison passed if the other survivors had lost every record that differs, and the other branch's rounds were then served in place of the lost ones.
Such a survivor has the files of an ordinary one, so the survey now refuses unless another survivor proves its latest round.

**Cost.** A survivor without a fork is refused too. The operator moves its files aside, and can restore its rounds after the recovery.

**Tests.** That test, `test_recovery_includes_an_unproven_survivor_once_its_rounds_are_abandoned` and `test_survivor_adopts_a_recovery_although_no_record_proves_its_migrated_round`.
The last required the survey to accept such a survivor. It now skips that check, and keeps its assertions for a proof that is lost after the survey.
