# Control traffic

## Problem
Release 0.2.0 missed three targets on shaped links: 1,144 B/s of idle traffic per peer at the worst site (limit 1,000), 1.71 M down
per round at a site without a hub (limit 1.2 M), and a p99 latency of 28.3 s on the 1,000-peer fleet (limit 25.6 s). On one machine,
about 150 small messages per peer and round cost as much CPU as the bulk transfers.

All figures are from real processes unless marked simulated. A throwaway wrapper logged each frame's time, destination, type and
size. The VM ran other fleets meanwhile, so counts are comparable between runs and times mostly are not.

## Where the bytes went
The sites above 1.2 M were the **large** ones on middling links, not the small ones. Per round, the 54-peer site received 948 KB of pulses,
375 KB of adverts, 321 KB of election caches, 102 KB each of commits and reports, and 51 KB of handshakes, before TCP's acknowledgements. It
received the model and the record once each. Every peer had about 6 remote links, and each link carried every pulse in both directions.

The idle regression had none of the suspected causes (the importers' extra link, early dials, larger pulses). An owner repeats its offer to
the holder of its second copy every heartbeat, and in 0.2.0 that offer has a certificate and a signature: 689 bytes. A peer that is alone
in its site sends it across the link, which is 400 B/s. Also, peers that started first collected the most inbound links.

## Changes

| change | by itself | kept |
| --- | --- | --- |
| Six gateways per site hold its remote links. The other peers dial 3 links in the site | Commit announcements, one per link: 10.1 to 7.8 per peer and round at 100 peers | yes |
| A gateway with many inbound links dials fewer | Not measured alone | yes |
| After a ballot's first pulse, pulses follow its tree, and the other links 0.15 to 0.3 heartbeats later unless the other end was first | With the gateways: 37 to 20 pulses at 100 peers | yes |
| Adverts go at once only to neighbours that lack the chunks and, in other sites, only to importers and lagging peers | 46 to 21 at 100 peers, in rounds of 3.8 s | yes |
| No announcement of a record or a commit to a neighbour that has announced it | 15.5 to 12.0 at 100 peers | yes |
| A repeated offer omits the signatures | 689 to 75 bytes. The worst idle site of 200 peers went only from 1,031 to 992 B/s, since another one then led | yes |
| A peer waits up to a quarter of a heartbeat for its children's routine reports | Up to 6 reports per pulse at a relaying peer before. The worst idle site went from 992 to 646 B/s | yes |
| Every importer's parent is in a fast site | Sites that imported chunks twice: 3.25 to 0.4 per round at 1,000 peers. The first run had a saturated disk | yes |
| Caches wait if the neighbour has already chosen the new hubs | 22.0 and 22.6 to 19.8 and 18.2 at 200 peers | no: 4% of the messages, for a slower convergence in rare cases |
| Caching the election's ranks | Not built: a whole cycle takes 83 µs, and a round has about 10 | no |

### Gateways
An earlier attempt gave each peer of a large site one remote link. It failed because importers then had too few sources. Now importers are
ranked among the gateways, which keep about 6 remote links each.

The gateways are the first six peers of the site that answered the last roll call, so a dead one is replaced by the next record. If all six
fail, the site hears no quorum, and after two failure timeouts every peer in it dials out. It stops once two more rounds have committed and
the roll call lists it. Gateways that live but cannot leave the site therefore cost that site 13 s again every few rounds.

### The election stopped converging
A hub spreads to a peer once two of its neighbours hold it, and that is slow through few links. Simulated at cycle level, on
`sites-1000.csv` with its rates, at most 20 cycles:

| links | hubs that count twice | cycles | share of peers with the commonest hubs |
| --- | --- | --- | --- |
| 3 remote links from every peer | none | 6 to 7 | 1.00 |
| gateways | none | 20 | 0.56 to 0.85 |
| gateways | in caches from another site | 14 to 15 | 1.00 |
| gateways | in the caches of gateways | 10 to 11 | 1.00 |
| gateways | in all caches | 9 | 1.00 |

Chosen: the hubs in a cache count twice if its sender's site has more than six peers. That needs only the roster, and leaves fleets of small
sites as they were.

### Slow parents
The importers' tree had a fan-out of 3 with the slow sites last. Only 16 of 75 sites count as fast, so a third of the importers had a slow
parent, which is asked only after a stall. Random links had hidden that: 65% of all peers are in fast sites, but only about a quarter of the
gateways. Those importers began 4 to 7 s late, and the second rank then imported too.

### An overload that did not end
In one run of 1,000 peers on a busy disk, promises took longer than the coordinator's timeout. Every peer then heard no quorum, and
searched for the other side of a partition with one dial per heartbeat: 400 handshakes a second, on cores that the fsyncs needed too. No round
committed until the run was stopped 2 minutes later. A peer now searches only if no quorum *answers*.

## The tail of the latency
From one proposal to the next, at a site with the slowest link:

| step ends, s | 0.2.0, on the shared disk | with these changes, on tmpfs |
| --- | --- | --- |
| the model is in the site | 5.4 to 6.8 | 5.4 to 6.8 |
| the upload begins | 10.4 | 6.2 to 7.1 |
| the upload ends | 24.0 | 19.6 to 20.7 |
| p99 update latency | 28.3 | 22.5 |

The links account for 19 s in both. The 4 s between download and upload are when the 1,000 peers write 12 GB to one disk, and the slow
sites queue behind the fast ones. Boxes with disks of their own do not share that queue. The two columns differ in both code and storage, so they
do not show how much of the gain is the code's.

## The disk of the `memory` scenario
It had filled 24 GB in round 6. With a 4 MB model, the same 40 peers used a mean of 8.6 M each in round 7 and 12.4 M in round 26, and never
more than 17 M, besides the archive. The growth is the spare files, which a peer gains when it first serves as a relay. It is within
the documented 19 M and not a leak: 7 rounds at 80 MB need about 32 GB.

## Still close or missed
- `idle-sites-1000` sent 244 B/s per peer, and 922 B/s at the worst site. That is one run, with little margin. The worst sites have 1 to 6 peers,
  all of them gateways.
- F3 on 200 peers with 1M floats and a quarter of the rates: 2 of 10 sites were above 1.2 M per model, the worst at 1.39 M. The trace shows
  1.13 M of chunks per model there, and 0.03 M of handshakes and polls; the rest was not traced. The count may include the start of the next download.
