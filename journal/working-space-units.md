# The working space was counted in model files and bytes

**Found by** independent tests of the data path, of restores and under stress.

**How it showed.** Five peers with an int8 model refused each other's vectors with 40 model sizes free, before the archive-full stop. With
300 inodes, every write failed while `status` showed free megabytes. In both cases `prune` never committed.

**Cause.** A vector is up to 8 times its model file, and the free space ignored inodes.

**Fix.** `count_working_rounds` scales the working space by the size of a vector. `compute_usable_bytes` limits the free bytes to what the free inodes can hold,
for the reserve, the working space and the voting space alike. `statvfs` does not show a user's quota, so during a pending prune a write that fails for a lack of space
also costs one of the named models.

**Cost.** An int8 model needs 128 model sizes free before a round opens. A fleet with a quota runs into it without the archive-full stop, and then waits for a prune.

So the case that showed the bug, with disks of 50 models, no longer runs: no round opens, and it exits with 2 for a failed set-up. With 160 models it
stops after round 26, the prune commits and rounds resume.

The same working space is 256 inodes. Five real peers with 20 million int8 weights and 300 inodes each stopped after round 13 with 252 to 254 free, and the prune committed.

**Tests.** `test_working_space_units.py`, `test_disk_of_100_int8_models_has_no_space_for_16_vectors`, `test_fleet_without_free_inodes_waits_for_a_prune`,
`test_prune_frees_space_under_a_quota_that_statvfs_does_not_show`.
