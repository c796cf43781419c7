# The lease of a thin site followed a moved box, and crashed every peer

- **Found by** an independent test of [the measurement of thin links](unstated-thin-links.md), before its release. A site was measured as thin, and `members update --site` moved the box that had reported it. Ten minutes after the report, all peers exited with a `KeyError`.
- **Cause.** A lease was stored and repeated by the reporter's id, but deduplicated by site. After the move, that id meant another site, which got a second lease under the same key.
- **Fix.** Leases are stored by site, and each message names a current member of it. A peer with another roster can still take a wrong site for thin until the lease ends, which costs only time.
- **Cost.** None.
- **Test.** `test_lease_ends_once_and_covers_no_other_site_after_a_move`.
