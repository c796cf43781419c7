# A large site finds its only path too late (open)

**Found by** calculation from the scan's rate limit, and then shown in the simulator.

**How it shows.** A site is cut off, and exactly one of its peers can reach exactly one member. In the test, that peer is still two rounds behind after 60 s.
A peer that can reach many members finds one in its first share, and a member that the whole site can reach is found in one scan.

**Cause.** A site probes at most 250 ports a second, so its peers divide the roster, and one pair is tried once in as many scans as the site has peers.

**Attempt.** Without the limit the test passes, since every scan tries every pair. For a site of 96 among 4,000 members, that is 375,000 pairs, or 23,000 SYNs a second:
14 Mbit/s on an uplink that may have 10, and 2.8 million entries in a router that keeps a SYN for 120 s. This lasts for every outage, and a full table also drops
the one connection that would succeed. It was not kept. A limit of 1,000 was [built and lowered](catch-up.md#in-a-fleet-of-4000) for the same reason.

**Why no order of probes helps.** A failed probe says nothing about another pair, so in the worst case every pair needs a packet, from either end, over the site's link.
Even in the full 60 s, that is 6,200 packets a second, or 3.7 Mbit/s at 74 bytes each. Links down to 128 kbit/s are supported.

**The bound.** A site of S peers has S × M pairs with M other members, and one flow tests one pair. In 60 s it may open 15,000 flows, so among 4,000
members no schedule covers a site of 4 or more. The test has 20 × 140 = 2,800 pairs and 600 flows: any schedule misses at least 78% of the possible paths.
Probes from the other members would use the same link and router table. Even with a second limit of that size for them, 57% are missed.

**Test.** `test_large_site_finds_its_only_path_in_time_at_the_probe_rate_of_a_large_fleet`, expected to fail. It scales the limit to 160 peers.
