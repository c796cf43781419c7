# A repair stored the model of empty rounds hundreds of times

- **Found by** an independent test. A wiped holder of 1,500 empty rounds had 247 model files after its repair, where the others had 4. Disks of the documented size filled, and three such repairs stopped the fleet.
- **Cause.** The store looked for a file to link only in the run's first round and the two neighbours. The [periodic check](archive-check-grew-with-the-history.md) first names a sample, which has no neighbours.
- **Fix.** For a round of a run, the store also takes the last indexed round with the same hash. That serves the read too, so the model is downloaded once. A source that fails, by damage or at the file system's limit of links, is followed by the next. Before, each later round was then written whole.
- **Rejected.** A permanent index by hash: a second entry for every trained round, which never shares.
- **Cost.** One pass over the index of models for a round of a run whose model is not stored.
- **Tests.** `test_wiped_replica_of_empty_rounds_stores_their_model_at_most_twice` (6 or 7 files without the fix), and `test_empty_rounds_share_a_new_file_before_the_damage_of_the_old_one_is_recorded`.
