# No limit on inbound overlay links

A peer with 64 links closed each new one. With one dialable box and 68 boxes in 12 outbound-only sites, a site that
returned from an outage stayed 18 rounds behind for over 150 s (real processes), which breaks promise P4.

| option | outcome |
| --- | --- |
| Evict a link for each new one | Not built. The evicted peer needs a link too, so it dials again and evicts the next |
| Keep one link for each site | Not built. It locks out a box that cannot reach its own site |
| Exempt diallers without quorum contact | Not built. The others would still repeat a refused handshake in every heartbeat |
| Delete the limit | Chosen. The site caught up 2 s after the reconnection, with 67 links at the dialable box (real processes, one run) |

In the simulated copy of that fleet, no link of the dialable box ends in the 30 s after the catch-up.

Each peer dials a bounded number of links, so the mean degree stays bounded, and the transport still limits the connections
of each peer and the inbound ones in total. The cost falls on a fleet with very few dialable boxes: each of them sends
every heartbeat on all of its links. That is unmeasured above 69 peers.
