# The two fastest sites could not reach each other

- **Found by** an independent test. With hubs in both sites, rounds took up to 30 s at a period of 8 s.
- **Cause.** Requests can pass through a third site, but only once the sender knows that its connection is dead. Each connection between the two sites had to find that out by its own timeout, and those timeouts came in series.

| what waited | fix |
| --- | --- |
| A late ping was cancelled, so its connection never timed out. The request for a shard then waited on it for the collect timeout, or until the hub was replaced as slow | A late ping stays pending. The request for a shard has the ordinary timeout, which keepalives extend |
| The roles rotate, so each round met idle connections that nobody had used since the cut | A timeout of a request or of a link closes the silent, idle connections to that site |
| A forwarded request went to a neighbour in the sender's site, which tried its own dead connection | A peer in the origin's site that has such a connection passes the request on along the broadcast tree first |

The worst of the six rounds after the cut, simulated. Other changes landed between the rows, and each shifts the timing of a seed.

| code | seeds | worst round of a seed, s | seeds above 16 s |
| --- | --- | --- | --- |
| Before | 3 | 15.9 to 24.8 | 2 |
| The first fix | 10 | 11.1 to 21.3 | 3 |
| And the second | 10 | 8.2 to 21.3 | 2 |
| And the third | 15 | 8.6 to 18.9 | 1 |

- **What failed.** Letting the forwarding peer close its connection if that had been silent for 5 s changed nothing: most requests arrive sooner after the cut.
  Taking the detour also without a connection gave 8.2 to 15.6 s, but delayed the catch-up of a site whose dials were merely slow.
- **What remains.** The first request across the cut still takes 5 s to time out, so one or two rounds are late, and one seed in 15 exceeds the test's 16 s.
- **A later attempt** waited only 0.25 s for a dial to a site that had been silent since a timeout. It saved 2 s on one seed, and 3 of 60 seeds still exceeded 16 s, against 1 of 25 without it, so it was not kept.
  In each of them a peer first used a connection a round after the cut, and had seen no timeout itself. Its site would have to share that knowledge.
- **Cost.** After one box of a site times out, the next request to another box of that site may need a handshake.
- **Test.** `test_rounds_keep_their_period_while_the_two_fastest_sites_cannot_reach_each_other`.
