# A restarted box imported the model beside its site's delta

**Found by** an independent test with a record of clients' requests. The site received two models for one round, and both of its boxes had it after 67 to 79 s.

**Cause.** A peer without the parent model cannot join the import of a delta, and did not see it as progress of its site.

**Fix.** While a neighbour in the site is nearer to the end of that delta, and gets further chunks, the peer waits, and then takes the model over the LAN. The real case takes 39 to 41 s.

**Cost.** If that neighbour stalls, the import starts at least one step later. A peer sees only its neighbours' deltas.

**Tests.** `catch-up/peer-0-returns-during-delta-import` and its twin failed on 12 of 16 runs, and pass on 24 of 24.
