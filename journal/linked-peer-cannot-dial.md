# A linked peer that could not dial got no model

**Found by** an independent test that restarted a site while its name server was down, or its outbound connections were dropped.

**How it showed.** The peers heard a quorum over inbound links, and stayed a round behind for as long as the test ran. One had no link for 146 s.

**Cause.** A request needed a connection of its own, since links carry no payloads. Members searched for absent peers only after a first roster change.

**Fix.** After a failed dial, requests use a link to that peer, and the dial is repeated in the background. The search runs in every fleet. A member retires such a link after
60 heartbeats, so a peer [resumes its last link](site-without-dials-not-found.md).

**Cost.** On such a link, heartbeats can wait behind a chunk. Each run of absent peers costs 3 dials per 8 heartbeats.

**Tests.** `test_failed_dials.py`.
