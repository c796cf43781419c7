# A start waited for the dirty data of other programs

- **Found by** an independent test of [the fix for moved stores](moved-store-not-synced.md). A start took up to 104 s beside a program that wrote to the same file system.
  The peer did not listen meanwhile, so `recover` took it for lost.
- **Cause.** Each start called `syncfs`, and did so before the [early listener](recovery-locked-out-a-starting-survivor.md) existed. `members` and `recover --inventory` called it too, the latter while the survivors were frozen.
- **Fix.** Once the listener's timer runs, a start fsyncs the provisioned files, the directories that lead to them, the files directly in `data/`, `rounds/` and `updates/`.
  A moved or restored store also waits for `archive/` and `abandoned/`. Any other syncs `archive/` in the background, and until then answers an unverified check of those rounds as pending.
  New peer directories get an fsync for each file. `init` keeps `syncfs`, since nothing waits for it and it writes thousands of directories.
- **Cost.** Two fsyncs for each archived round after every start. On ext4 over a loop device in memory, one took 0.09 ms for a clean file and 0.5 ms for a dirty one. The start of a copied store grows with its archive:
  with 2,100 rounds and 15 ms added to each sync, a moved peer voted after 71 s instead of 11 s. That breaks P4, and is open (`test_peer_with_slow_fsyncs_and_a_large_archive_catches_up_in_time`).
- **Not kept.** With ten threads for a copied archive, and no fsync of a file whose inode, change time and size are unchanged since its last one, that peer voted within 12 s.
  The change skips fsyncs, and had no independent test.
- **A failed fsync** is logged, and the file's cached pages are dropped, so its checksum is checked against the device (`test_copy_whose_fsync_fails_is_read_from_the_device`). In `archive/`, the round counts again after a verification.
- **Rejected.** Change times cannot show a round that was copied in while the previous process ran, and they depend on the clock.
- **Tests.** `test_peer_listens_while_the_sync_of_its_files_hangs`, `test_only_files_of_the_peer_are_synced`, `test_only_a_copied_store_waits_for_its_archive_and_no_store_confirms_an_unsynced_round`.
