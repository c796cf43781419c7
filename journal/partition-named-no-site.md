# A partition without a majority named no site

**Found by** an independent test: after 40 s without links between three sites, `rounds` showed 38 s of `prepare` and no site.

**Cause.** The ballot that commits begins after the partition or at its end, and hears everybody. Only restarts and pauses had a notice.

**Fix.** While a peer has no quorum, it notes at the end of each failed ballot which sites lie beyond its side (`RoundObserver`): from its own liveness check, or from its links if their sites account for the ballot's count of heard peers.
If it coordinates the first ballot with a quorum, the report names them, unless stopped peers explain the wait. They are the sites beyond that peer's side, since no side is the faulty one.
A notice from every peer was rejected: it would enlarge the responses after every partition, and name all sites.

**Open.** A coordinator whose side held no ballot, or is larger than its links show, names only the coordinator that it has lost, if any.

**Cost.** The names in that round's record. **Test.** `test_round_names_the_sites_beyond_a_partition_without_a_majority`.
