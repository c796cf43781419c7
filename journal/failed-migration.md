# An intact store was overwritten at the upgrade

**Found by** an independent test of the upgrade from 0.2.4, on real processes.

**Symptom.** After the new `prune` or `members update --no-update-limits` had run against 0.2.4 peers, every upgraded peer logged
`the state file is damaged`, and replaced its state file with one of round 0.

**Cause.** The releases derive different roster digests from such a change, and any failure to load counted as damage.
A schema error behind a valid checksum counted as damage too, which deletes an update.

**Fix.** The [format check](command-formats.md) refuses the command. An intact file that cannot be decoded, and an intact store of an earlier version
that does not replay, raise `StoreFormatError`: the peer exits before it writes. The replay includes the vote and the records ahead of the state file,
which crashed the peer after the migration. In a store of the current version a mismatch still fences, since a partial restore causes one.

Making `kept_record_count` a signed field was rejected: stores of version 3 with a prune would no longer replay.

**Cost.** A store that already holds such a change needs [the old release's rules](legacy-changes.md). An old store that was restored in part now exits instead of being fenced.

**Tests.** `test_intact_old_store_that_does_not_replay_is_refused_unchanged` in tests/compatibility/test_upgrade_order.py, and
`test_value_of_another_type_is_refused_but_is_no_damage`, which replaces a test that expected damage. The fixtures `store-v2-pruned` and `store-v3` each hold a prune.
