# A peer that is cut off in its first download reports no round

**Found by** an independent check of a client record.

**How it shows.** An intact site restarts one round behind, and loses its link during the download. It stays `recovering` without a round for the whole cut,
and `export` fails. Cut before the start, it reports its own round as `isolated`.

**Cause.** The timeout after which a peer reports its own round ran only until the quorum read had a result.

**Fix.** It also ends when the peer has not caught up and hears no quorum. A fenced peer still reports nothing. The other wait of a start, for the ledger,
already had the timeout.

**Cost.** None.

**Test.** tests/simulation/test_interrupted_catch_up.py
