# One hung read blocked the deletion of rounds

**Found by** an independent test of disk faults, from the code.

**How it showed.** In the simulator, one verification of an archive file hung while writes worked. 30 rounds later, `rounds/` held 30 rounds, and no error was reported.

**Cause.** The verification held the pruner's lock, for which the task that deletes obsolete rounds and confirms new ones waited.
Only a write of the state file had a timeout that was reported.

**Fix.** Verifications run outside that lock. An operation of the round store that exceeds the disk timeout appears in `storage_error`, without withdrawing the vote.

**Cost.** A round can be deleted during its verification, and is then fetched again. The peer still confirms no copy until the read ends, so substitutes take its rounds.

**Test.** `test_hung_verification_blocks_no_cleanup_and_is_reported`. The fault was not produced on a real file system.
