# A fleet with a model header above 2 MiB could not roll back

**Found by** an independent test. `init` accepts a header of 16 MiB, and `model set --round` then failed with "the change has 3146009 bytes".

**Cause.** Each replacement carried its whole format, although the ledger already had it. So each rollback also added a header to the change log. A recovery that returns to a round before a replacement did the same.

**Fix.** `Replacement.format` may be an earlier round that has the format. A rollback and a recovery always use that, and so does a file whose format the fleet has had. Only a new format is limited to 2 MiB.

**Cost.** A new value in a stored field. Stored replacements replay unchanged.

**Test.** `test_header_above_the_size_of_a_change_can_be_restored`, which also follows chains of such references.
