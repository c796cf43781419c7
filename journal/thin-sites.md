# The control traffic of a thin site uses one link

**Found by** independent load tests, and left open by [three](site-imports-several-rounds.md) [local](control-traffic-delayed-a-slow-site.md) [fixes](saturated-uplink-delays-downloads.md), which moved the failure to other seeds.
All figures are simulated, with 160 bytes of packet overhead per frame.

**Cause.** A site has one link, but the throttle bounded each overlay link, in one direction, and only during a lag. The archive's checks had no bound: every holder asked every peer of the site every 6 s.
Once heartbeats came too late for the site's ledger, all its peers counted as isolated and dialled, which doubled the links.

## The mechanism
- A site is thin if its stated rate is below 1.2 Mbit/s and too low for a hub, or for 15 heartbeats after a lag. Both ends of a link know that.
- A thin link carries heartbeats, caches and commits only while one end needs them. A peer needs the link that delivered the latest heartbeat first, its feed. The LAN beats any second feed, so the site keeps one without any election.
- A peer whose feed is silent for 1.5 heartbeats needs all links, paced. So does a fast peer behind a thin site, which covers the only path and a coordinator in the thin site.
- A lagging peer paces its feed too, and commits then count as contact with the fleet.
- Muted links still carry one advert in place of each keepalive, so every neighbour remains a source.
- Archive checks that cross a thin link run every 60 heartbeats, as at the default period, unless a copy seems to be missing. New rounds skip a site that has just answered `LAGGING`.

It replaces the per-link flush, the wait for a record in the site during a lag, and the list of declined rounds. Links between other sites send nothing new.

| 12 peers on 400 kbit/s, 20 s per model, rounds of 3 s | before | after |
| --- | --- | --- |
| Exact, seed 4: longest lag (two downloads take 40 s) | 63 s | 43.5 s |
| Its control traffic, down and up | 14.6 and 15.5 kB/s | 4.2 and 3.8 kB/s |
| Compact, seed 4: longest lag | 95 s | 9.5 s |
| 6 peers with an unstated uplink of 128 kbit/s | Over 60 s | 26 s |

## What failed
- Pacing the feed for the whole 15 heartbeats after a lag: a peer with a repaired link then held each round 4.5 s late (`catch-up/lagging-peer-control-traffic`).
- Deferring only the checks of rounds that a record counts as archived: the first replica of half the rounds lags, so `KeepRounds` still took 6.4 kB/s.
- Polling one link at a time (`experiments/polled_links.patch`, deleted) was not built on: it delays every vote of the site, and its traffic grows with the gateways.

**Cost.** A thin site notices a silent feed after 3 to 4 s, where another link delivered the heartbeat 0.6 s late before. Its importer can learn of a new model up to 3 s later.
A copy that a live peer of a thin site has lost is replaced after up to 120 s, also in short rounds.

**Tests.** `tests/simulation/test_slow_site.py`, whose three expected failures are now required.
