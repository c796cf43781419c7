# Control traffic of short rounds delays a slow site (reduced, still open)

**Found by** an [independent load test](site-imports-several-rounds.md): lags of 61 to 89 s for 8 real peers on 1 Mbit/s, with a model of 19 s and rounds of 2 s.

The figures below are simulated, for 12 peers and a model of 20 s, over 150 s on seeds 0 to 2.

| cause | fix | before | after |
| --- | --- | --- | --- |
| Every gateway fetched each record across the link | A lagging peer waits by its rank for a source in its site, also when its ledger is only one round behind | 234 to 347 fetches | 71 to 85 |
| In each check, every archive holder offered each round to every peer of the site in turn, and each declined. This grew with the archive | A round with 5 confirmed, live holders and more decliners is checked every 60 heartbeats | 8,550 to 8,980 requests | 2,932 to 3,026 |
| Each download first waited half a heartbeat for the site's links, as after a start | A lagging peer does not | 1 s per download | none |
| One late liveness check changed the site's ranks, which added importers | A lagging peer ranks by the checks of five rounds | With only the first two fixes, seed 0 broke P4 | |

The longest lag fell from 59.5, 58 and 54.5 s to 50, 51 and 47.5 s. Two runs of the real case, on an overloaded machine, had 57 and 62 s. So it can still miss P4. Those runs were not traced.

**Rejected.** Remembering who has declined: holders with different memories would have a substitute fetch and release a round in turn.
Heartbeats are still bounded per link only, since any link may be the only one that works.

**Cost.** A lagging peer can learn of a commit later, by a quarter of a heartbeat times log2(1 + rank). If a holder of a declined round loses its copy and stays live, the others
notice after up to 60 heartbeats, which is about the interval at the default period.

**Test.** `test_control_traffic_of_short_rounds_leaves_a_slow_site_time_to_catch_up`. Its lags were just within the limit before, so it now bounds both counts too.
`test_slow_site_catches_up_in_time_with_the_packet_overhead_of_control_traffic` is expected to fail. It is harsher than the real case: with 12 peers on 0.4 Mbit/s, the site
loses its quorum contact, and it broke P4 before these fixes too. With the real case's sizes, the simulator shows only 47 s (51.5 s before). Its links have no queues.

## Further attempts

None was kept. The figures are the longest lags of the real case, on a loaded machine. Without a change, one run had 67 s.

| attempt | result |
| --- | --- |
| A peer stops offering a delta that it has abandoned | 65, 69 and 78 s |
| Two gateways instead of six, if the stated downlink is low for the round period | 91 s, and 87 and 91 s with the first attempt. In the test, inbound control traffic fell from 130 to 12 KB/s, but all 5 seeds still missed P4 |
| The first, and heartbeats and caches on only one link of each lagging peer | 77 and 91 s, with half as many heartbeats |

A download with a single importer takes 23 to 34 s instead of 19. A request then takes about as long as the step of 6.7 s after which the next peer imports too,
and the traces of the longest lags show up to five importers at once.

[Fewer gateways](saturated-uplink-delays-downloads.md#gateways-in-proportion-to-the-rate) were kept later. With them, the simulated case meets P4 in the compact precision, and still misses it in the exact one.
