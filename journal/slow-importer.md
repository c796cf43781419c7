# The neighbours of an importer with a slow port lag

- **Found by** running `relay-port-slow-after-acknowledgement` for 65 s beyond its end. If the relay at 200 kbit/s is also the site's importer, its two healthy neighbours can lack a round for over 60 s (P4). All figures are simulated.
- **Causes.** A download learns that a source is slow, and the next one has forgotten it. Each timeout halves the rate estimate of the whole LAN, so the next request to that source blocks its chunk for longer: 1.7, 3.5 and 6.9 s beyond the request timeout.
  And a site follows any neighbour's partial download, also of an outdated round that only the slow peer still offers.

| change | result |
| --- | --- |
| A late reply from the site no longer lowers the LAN's rate estimate. Kept | Seed 2 passes. Of 12 seeds, 11 fails |
| An overdue source in the site no longer keeps an outdated download. Kept | Seed 11 passes, and seed 2 fails again |
| No download asks a neighbour that is still sending an overdue reply. Not kept | That peer asks twice instead of four times, but the other neighbour misses P4 on seed 2 |
| For 25 s after an overdue reply, the neighbour's offers count only if there is no other source, and its imports are not followed. Kept | Seeds 0 to 11 pass |

In the trace of seed 2, both neighbours followed the slow peer from round 4 to 5, 6 and on, and got no chunk for 50 s. Each download began without the verdict of the previous one,
and each chunk that the slow peer advertised postponed their own import. The verdict now belongs to the transfer engine, and `AdvertExchange.list_sources` applies it for every reader.

**Cost.** After a pause of a neighbour in mid-reply, one peer may import beside it for 25 s.

## Requests of an abandoned download

Seed 2 of `catch-up/outdated-download-heartbeat-5` took 60.6 s to catch up, and showed another cause. In the 0.1 s between two records, the importer sent two requests for the outdated round.
One went onto a connection in TCP backoff, and the requests from before the outage held the pacer too, so the latest round had no request for 22 s.
A download that ends while it is cut off now frees its slots. The first request then leaves 0.5 s after the heal. Other downloads keep theirs, since their bytes are really on the link.
