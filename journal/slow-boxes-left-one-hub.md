# One slow box in each dialable site left a single hub

**Found by** an independent test: two dialable sites of 3 boxes, three sites behind NAT, and `--hub-count 4`.

**How it showed.** After one box of each dialable site had been slow for 20 s, 10 rounds had one hub, and most took four times as long.

**Cause.** A slow hub penalizes its whole site if enough other sites can have hubs, and that count included the sites behind NAT. The election then extended the coordinator only with peers of unpenalized sites, and there were none.

**Fix.** Only dialable sites count. If the hubs are too few, the other peers of penalized sites complete them. Peers that are penalized themselves do so only if no candidate is better, since a penalty that all have ranks nobody.

**Not built.** Always filling up with penalized peers. While a fast hub exists, a hub that is still slow would cost each round a replacement. So there can still be fewer hubs than `hub_count`, but only in favour of faster ones.

**Test.** `test_peers_of_penalized_sites_complete_the_hubs`.
