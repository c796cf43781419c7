# A pruned round kept its archive file

- **Found by** a random run of the simulator, whose checker reported "the pruned round still has files". The seed that was pinned as an expected failure no longer showed it.
  Seeds 1730012021 and 1730012028 did, with 5 to 8 peers and only the faults `fail_disks`, `prune_rounds`, `pause_fleet` and `change_retention`.
- **Cause.** After `EIO` from an archive copy, a peer writes the model to `rounds/` again. In a pause, both names can be hard links to one file.
  If a later round's delta starts from that model, a prune renames both names to its checkpoint name. `rename` does nothing if both names are links to one file, so the name in `archive/` stayed, outside the index.
- **Fix.** `StoreFiles.remove` deletes the name in `archive/` after that rename. Both seeds pass now.
- **Elsewhere.** `move_to_archive` can leave a name in `rounds/` in the same way. That link takes no space, and a removal covers both directories.
- **Cost.** One `unlink` for each archived model that becomes a checkpoint.
- **Test.** `test_prune_deletes_a_round_whose_reads_and_writes_had_failed`, on a real file system.
