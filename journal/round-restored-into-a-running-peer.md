# A round that was copied into a running peer was confirmed before it was durable

- **Found by** a review of the fix for moved stores. On ext4, the peer was listed as a holder of the round, and a power loss then destroyed its copy.
- **Cause.** A verification evicts the file's pages to read the device, but dirty pages stay. Only a start synced an operator's files.
- **Fix.** A verification syncs a file in `archive/` and its name after reading it, since the copy may end during the read. If that fails, it reads the file again, now from the device.
  A damaged file in `rounds/` is synced before it returns to the index.
- **Cost.** Four fsyncs for each verification of an archived round. Votes and the verification of a new round have none.
  With 2,100 rounds and 15 ms added to each sync, the removal of a dead box took 384 s instead of 20 s. [An attempt](start-waited-for-other-programs.md) to skip unchanged files was not kept.
- **Limit.** A file that the operator overwrites counts as it did before until its next verification, like one that is deleted.
- **Tests.** `test_restored_round_survives_a_power_loss_once_its_peer_confirms_it`, `test_restored_round_whose_fsync_fails_is_not_confirmed`.
