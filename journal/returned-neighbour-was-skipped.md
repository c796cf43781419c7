# A cut-off site answered 503 although its neighbour was linked

- **Found by** an independent test. A neighbour had missed the last round and returned. When the site was cut off, the first submission got 503 after 15 s.
- **Cause.** Peers that missed the last liveness check are skipped, so three unreachable hubs came first.
- **Fix.** A linked peer of the site comes after the tree's relays and before any other site.
- **Rejected.** Not skipping linked peers at all. The peers of a large site have different links, so they would disagree on the tree, and upload several batches.
- **Elsewhere.** The standby groups of a replica only sort by that check, and skip nobody.
- **Cost.** None measured. The submission takes under 0.1 s on real processes.
- **Test.** `tests/simulation/test_returned_neighbour.py`.
