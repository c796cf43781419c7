# Port probes skipped live names while two lookups hung

**Found by** an independent review of the resolver, and reproduced with glibc and a name server that drops the queries for a lost site.

**How it showed.** The probe of a live member failed after 0.25 s, even with a cached address. A cut-off peer could miss its only reachable member.

**Cause.** Probes had two lookup slots, which the names of a lost site held for the name server's whole timeout, and waited for one before reading the cache.

**Fix.** A probe starts a lookup unless 250 are pending, and otherwise uses the cached address.

**Cost.** Up to 250 threads and sockets while a cut-off peer's name server does not answer. With that many pending, a name that was never resolved waits for a later scan.

**Test.** `test_live_name_is_probed_while_the_lookups_of_a_lost_site_stall`.
