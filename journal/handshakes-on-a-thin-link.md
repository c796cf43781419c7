# Handshakes filled a thin link

**Found by** independent tests of a returning site on 128 kbit/s, and then by a sweep of random fleets for which `init` gives no warning (`experiments/thin_site_sweep.py`).
All figures are simulated, with 3,000 bytes each way per handshake.

**Cause.** Any peer may ask any other, and each pair needs a handshake: 0.2 s of such a link. After an outage, 13 peers started 1,400 dials in 80 s, for archive checks, symbols and offers.
Above 26 at a time they all timed out, and were repeated. Three mechanisms then added more: the search dialled the peers that had missed a liveness check, the black-hole diagnosis
dialled for each stalled connection, and each hop of a forwarded request dialled its target. Earlier limits applied only while the site had no quorum contact.

**Fix.** All of it applies only to a site with a [stated thin rate](thin-sites.md).

- A small request that may be forwarded starts no dial across the link. It goes through the site's first gateway and one of its rendezvous peers, as for a site behind NAT, and then by the overlay. A pooled connection is still used, and payloads still dial.
- The search asks an absent peer on that route whether it has quorum contact, and dials only if it cannot be reached, or is a gateway without contact.
- A peer has one link dial across a thin link at a time, and starts one diagnosis per minute.

| fleet, longest lag after the outage | with the throttle alone | now |
| --- | --- | --- |
| 9 peers on 128 kbit/s, compact, rounds of 2 s (seed 17) | Over 120 s | 12 s |
| 13 peers, uplink of 128 kbit/s, power loss (seed 20) | 55 to 64 s | 10 s |

**What failed.** The route alone left seed 17 above 120 s: the search made 150 dials in that time. With a timeout of 5 s on its question, and a dial to every isolated peer,
the search still made bursts of 20 dials on a congested link: 13 peers lagged by 56 s, and by 15 s without them. Waiting 5 s longer for the site's importer gained nothing beyond that, and was not kept.

**Not built.** A budget of dials per peer. At a tenth of the link, each of 13 peers could dial once in 50 s, and every new round with a replica in that site would wait for it.

**Cost.** A forwarded request carries a certificate each way, about a quarter of a handshake. The simulator's certificates are smaller. A request waits for a timeout if a hop hangs.
The search dials a peer behind a thin link only after its question has failed, which takes a few request timeouts.

**The sweep.** Of 53 fresh fleets (seeds from 6000, 6100, 6200 and 6300), 48 lagged by under 30 s after their outage, four by 34 to 46 s, and one by over 60 s.
That one has 13 peers on 128 kbit/s and a period of 0. Rounds then take 2 s without the site, and its records, adverts and remaining dials leave a fifth of the link to the model. It is a known issue.

**Real processes,** one run each: 5 of 12 peers on 128 kbit/s, rounds of 3 s, an outage of 25 s. The site learned of each commit in the next 70 s within 14 s, against 34 s before.
Neither run has a verdict, since the testbed's final read of every model through that link timed out.

**Later.** Both gaps are closed, by [a measurement](unstated-thin-links.md) and [a backoff](thin-site-returns.md). A site without a stated rate had none of this. On 128 kbit/s with short rounds, all 8 such fleets of the sweep lagged by over 120 s.
Its peers could use the route after a lag, but the other sites would have to learn that too, and its first heartbeats already queue for a minute.

**Tests.** `tests/simulation/test_thin_links.py`, and the 64 peers of `test_site_on_a_slow_link_catches_up_after_an_outage`.
