# A box that returned alone waited for its site's stopped importers

**Found by** an independent test with a record of clients' requests. One box of 8 returned after a site's outage, left its link idle for 35 s, and caught up in 67 to 76 s.

**Cause.** The delay before a peer imports grows with its rank in the site. After an outage no record tells which boxes have returned, so the rank counted the stopped ones.

**Fix.** A peer that gets nothing of a committed round from its site, and has no link to a peer ranked before it, probes their ports. Those that do not answer no longer count. The real case takes 44 s.

**Cost.** One LAN probe per predecessor and step. A paused process still answers, and delays the import as before.

**Tests.** `catch-up/1-of-8-peers-return` and `2-of-8-peers-return` failed on 12 of 12 runs, and pass on 24 of 24.
