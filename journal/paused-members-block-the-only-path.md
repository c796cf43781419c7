# Paused members blocked a site's only path

**Found by** an independent test of [the dial limits](dial-storm-of-a-large-site.md) on real processes, where a catch-up took 107 s. Release 0.2.4 did not have those limits.

**Cause.** Each peer assumed that its whole site dialled too. So it had one handshake at a time, backed off by the site's size, and left 4 to 12 s to the gateways before each dial.
A paused member answers every probe, so each cost that delay, a timeout and a backoff, in roster order and even inside the site.
The delay alone made a peer that is no gateway miss the 18 s for finding its path.

**Fix.** The partition's gossip names the site's peers that have answers from other sites, and the members that they have dialled.

- Only those peers share the 6 handshakes, and the first six of them dial without a delay. A peer with the only path has all six, and no backoff.
- The member that the site dialled longest ago comes first. Dials inside the site take no handshake slot.
- An answer expires after 16 s, and a backoff lasts at most as long, so a path that failed again blocks no other.

| only one peer of the site has the path | before | after |
| --- | --- | --- |
| Catch-up of a site of 18 whose 6 gateways are paused, on real processes, one run | 189 s | 17 s |
| The same site with a path to 8 paused members and a live one | 58 s | 17 s |
| Time to find a path to two members, 8 simulated seeds | 9.3 to 19.4 s | 2.4 to 14.6 s |

**Cost.** Wire protocol version 7, and two more bitmaps in the gossip of isolated peers. A site still tries only about one paused member of another site per second,
so by calculation, some 30 of them beside a single live one can exceed the 60 s.

**Failed attempt.** Probing a member again during its handshake, to tell a pause from congestion, needed no gossip.
But probes pass a fair queue that delays handshakes, and 2 of 16 simulated sites of 13 peers stayed isolated.

**Tests.** `test_paused_members_do_not_block_the_only_path` and `test_standby_gateway_with_the_only_path_dials_within_one_scan`.
