# The archive repairs of a site delayed its next round

**Found by** an independent load test with a record of clients' requests.

**How it showed.** After an outage, a site of 20 peers, whose link carries a model in 39 s, got each new round 94 s after its commit.

**Cause.** Each peer paced only its own repair. So 20 chunks were in flight when the round arrived, and none could be withdrawn.

| option | why not |
| --- | --- |
| Pause for the site's size times each chunk's duration | A single repair would be that much slower on an idle link. |
| A lease for one repair at a time | One chunk per round trip does not fill a fast link. |
| **Read all chunks of a site through one peer, in pieces of its flow control** | Chosen. One window then covers the site. If that peer fails, the next one is used. |

The same case then took 52 s (one run).

**Cost.** Repair traffic crosses the LAN once more.

**Tests.** `test_repairs_of_a_whole_site_do_not_delay_a_new_round`, `test_repair_continues_if_the_peer_that_reads_for_the_site_is_paused`.
