# One peer of a large site has the only path, to one member (open)

**Found by** an independent test. It breaks P4.

**The bound.** Nothing tells a cut-off site of n peers which of the n x N pairs with the fleet's members works, so each pair must be tried, from one end or the other. Either way the probe passes the site's router, and takes an entry
in its connection table. At the documented 250 flows a second, the 42 s that a small model leaves are enough for about 10,000 pairs: a site of 2 among 4,000 members, or of 20 among 500. A site of 20 among 4,000 needs up to 320 s.
The scan tries each pair once in 20 scans of about 18 s, so it is within an eighth of that bound.

| option | why not |
| --- | --- |
| A higher rate | [Tried](catch-up.md): 1,000 a second would fill a small router's table during every ordinary outage, and still covers only a site of 10 |
| The members probe the absent peers too | The same flows, inbound: 5,000 a second at a site that is merely switched off |
| Former neighbours first | They are 5 of 4,000, and a path that a firewall leaves open does not depend on them |
| A warning of `init` | It would name every site of every large fleet, for a fault of its firewall and not for its rate |

A path from every peer of the site to one member, or from one peer to every member, is found in one scan.

**Test.** `test_large_site_finds_its_only_path_in_time_at_the_probe_rate_of_a_large_fleet`, which is expected to fail.
