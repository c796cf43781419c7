# A fleet that a newer command had changed could never be upgraded

**Found by** an independent test of the upgrade from 0.2.4. It remained after [the first fix](failed-migration.md), which only kept such a store unchanged.

**Symptom.** The command of store version 3 had run `prune` inside the staleness window, or `members update --no-update-limits`, against peers of
store version 2. Every upgraded peer exited with `does not replay`. A search for the same mistake found a third trigger: that command's `init --no-update-limits`.

**Cause.** The roster digest covers `kept_record_count` and `update_limits`. Peers of store version 2 knew neither, but the replay derived both for their rounds too.

**Fix.** `Ledger` applies each change by the rules of the release that proposed its round. `Ancestry.first_round` is the last round of store version 1 or 2,
and every later record commits to it. So peers that load a store, step, skip, were wiped or were enrolled later all derive the same roster, with no format change.
Up to that round, both fields keep their defaults. That is also what happened: the old peers deleted the records, and ignored the option.
The result is still checked against the record's digest.

A later prune no longer lowers `oldest_record_round`, or the archive would require records that the old peers deleted.

No store that opened before gets another roster. A digest of store version 2 never covers the two fields, so they had their defaults at the upgrade.
Under the newer rules alone, `oldest_record_round` never decreases, so the bound has no effect.

**Cost.** The update limits are on after the upgrade, until the operator turns them off again. The state of an update that only a deleted record
settled stays unavailable.

**Tests.** `test_stored_fleet_keeps_its_history_and_continues` with `store-v2-window-pruned` and `store-v2-without-limits`, which the two released programs wrote,
and tests/compatibility/test_legacy_changes.py. Each of the three triggers was also run on five processes of the released programs. After the upgrade, a peer that had been off caught up,
a wiped and a new peer voted, a prune and a removal committed, and `audit --all` passed.
