# Which site and phase a round waited for

## Problem

After a slow round, nothing said which site or phase had caused it. Records had no clock, each peer knew only the commit times that its process had seen,
and metrics were means over the fleet, so a site with bad labels was invisible. The answers must be the same on every peer, survive restarts, and cost the
coordinator no work for each peer.

## Options

The sizes are for 4,000 peers in 300 sites, whose record has about 100 KB.

| option | cost | verdict |
| --- | --- | --- |
| Each update's metrics in the record | 36 KB for each metric, 2.3 MB for 64 (computed) | Rejected |
| A command asks every site | 300 connections for each view. A site that is down, the interesting one, gives nothing, and a restart loses the past | Rejected |
| Each peer's byte counters in its heartbeat responses | 4,000 entries at the coordinator | Rejected |
| Byte counters in the manifests of updates | Misses the peers that do not train, and changes the digests of stored manifests | Rejected |
| **One report in each record, with an entry for each site** | 13 KB with 2 metrics and 333 absent peers, 4 ms of coordinator CPU (generated records, `benchmarks.dashboard`) | Chosen |

Only the last was built. The report is opaque bytes in the record: a peer decodes it only when somebody asks or when it is its site's root, an old record
keeps its hash, and a malformed report loses one round's figures and nothing else. Retention keeps records, so it keeps reports.

- **Metrics.** The hub that verifies a batch's signatures also averages its metrics by site. The coordinator adds up one value for each batch and name.
  A limit of 2,400 values bounds them at 10 KB. In a batch that mixes one-box sites, a metric that only some updates have cannot be attributed, and is left out.
- **WAN bytes.** After each commit a peer passes its count up a tree inside its site. The root puts the site's total since founding into a few heartbeat
  responses, and the record keeps the maximum. A total needs no acknowledgement: a lost response or ballot only delays it. In a simulated fleet, 20 rounds
  were within 5% of the frames counted at the channels. A real one-box site reported 10.7 MB sent while its interface, two rounds later, had counted 13.0 MB with TCP and TLS.
- **Down since.** Each report carries over the absent peers with the time of the last report that had them, so the answer needs one record however long the outage.
- **The accept phase** ends after the record is fixed. The next coordinator writes its own measurement into the next report. Subtracting two coordinators'
  wall clocks would have measured their skew.

## What was wrong at first

All but the last two showed on 11 real peers in 6 sites, with a slow trainer, a site with inverted labels, a killed box and a 0.5 Mbit/s link.

- A dissemination of 9.9 s behind a slow hub named an innocent site, whose peer had completed the quorum. The hub is now named if its first copy took a quarter
  of the phase. Half was tried first, and missed a simulated hub whose first copy took 5 of 10 s, since the other readers kept waiting for it.
- Rounds of a paused fleet named the slowest site, which had been training at the pause.
- The "farthest from the median" of the WAN columns named a site that had been off. Only metrics and the included share are now two-sided.
- Two containers with copies of a peer directory ran on one `data/` volume, since the lock was on the peer directory. Both fenced or failed writes. Both directories are now locked.
- "No recent update" looked at the last 3 base rounds. After a few roster changes in a row those had few updates or none, so it named a healthy peer,
  and would then have named nobody. It now counts rounds with updates and without a change.
- `sites --last 288` held the event loop for 0.5 s, which is near the time after which a hub is replaced. It now runs in a worker thread.

Later, on 6 real peers, a round waited 2.2 s for a box that had been stopped, and named another site. A failed box is no longer awaited at the close, so the
report fell back on the last arrival. The coordinator now keeps the last set that it waited for. In the same trial, `sites` called every site of a paused fleet
`lagging` and a site with a clipped box `healthy`, no command listed the pins of other sites, and `audit` counted the models that retention had deleted.

## Times with 300 sites

Generated records behind the real routes, with a load average near 40 on 32 cores, 3 runs each: `status` 0.7 s, `sites` 0.7 s, `rounds` 1.2 s and
`sites --last 288` 1.7 s, of which the command's start takes about 0.6 s. They omit the fetch of records from other peers. The overview took 100 ms to build
until the sites' statistics were kept for each round, and then 45 ms. `/metrics?sites=all` has 166 KB, and 36 ms once for each record. With every site in every
scrape, one target for each site would give 900,000 series, so the default is the peer's own site.
