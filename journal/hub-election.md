# Hub election

## Problem
Each round needs a few hubs and one coordinator that nearly all peers agree on, that differ from the last
round's, and that are alive. Nobody has a global view, and a healed partition must end with one set.

## What was known beforehand
The starting design had studied Elevator (arXiv:2406.07946) in a cycle-level simulation. Its findings, and what
each rules out:

| finding | rejected option |
| --- | --- |
| The published protocol converges in 2 to 4 cycles at 1,000 and 4,000 peers, then keeps a live hub for ever. | One long-running election. Ours starts again each round with a new seed. |
| Two sides of a healed partition still had their own hubs after 30 cycles, in 3 of 3 runs. | Drawing the random entries from the hubs' backward lists only. Ours come from the roster. |
| With a seeded restart, 8 long-lived links converge in 4 to 8 cycles; 4 links failed in 2 of 5 runs. | Few links, and any step that waits for full agreement. We dial 5, so the mean degree is 10. |

Ranking the whole roster by a hash was also rejected. It needs no messages, but it picks dead and cut-off peers as
readily as live ones.

## The first version locked in
It kept the `h` peers with the highest frequency among the neighbours' caches. Rounds committed, because Paxos
settles duels, so the fault showed only as a timeline: in a simulated fleet of 48, about 6 peers stood as
rank-0 coordinator in a typical round. Real fleets of 50 also chose the same peer in every second round.

The earlier simulation had uniformly random links. Ours have 4 of 10 inside the site, so a site is a cluster in
which its own members are the most frequent, and stay so. The fix caps the frequency: a peer must still be seen
in enough caches to be promoted, and above the cap the seed decides.

`python experiments/election_options.py PEERS SITES CAP` at commit 58b758e, simulated at cycle level, 6 seeds, at most 20 cycles:

| peers, sites | cap | cycles | share of peers with the commonest ranked list | would-be coordinators |
| --- | --- | --- | --- | --- |
| 48, 6 | none | 7 to 20 | 0.04 to 0.10 | 3 to 21 |
| 48, 6 | 3 | 4 to 6 | 1.00 | 1 |
| 48, 6 | **2** | 3 to 4 | 1.00 | 1 |
| 200, 20 | none | 14 to 20 | 0.01 to 0.04 | 1 to 4 |
| 200, 20 | 3 | 10 to 20 | 0.79 to 1.00 | 1 |
| 200, 20 | **2** | 5 to 7 | 1.00 | 1 |
| 1,000, 75 | none | 18 to 20 | 0.01 | 1 to 4 |
| 1,000, 75 | 3 | 10 to 20 | 0.88 to 1.00 | 1 |
| 1,000, 75 | **2** | 7 | 1.00 | 1 |

A share counts only peers whose whole list is the same. Without a cap, large fleets often agreed on the coordinator
but almost never on all hubs. These runs predate the [gateways](control-traffic.md). The cap is gone: see below.

Considered and not built: spreading each peer's highest count as a score. That converges in the graph's diameter,
but the best-linked peers would win every round.

## With the cap, it was a hash sort
Release 0.2.4 elected the hubs of a seeded sort of the roster in 200 of 200 runs, with or without frequencies. The new
design was to count uncapped, between sites only, with one voice per site. A model of that had agreed in 3 to 7 cycles
among 300 sites with 8 or 12 random links each.

**On our links it does not.** The idle traffic budget allows a gateway about 6 links to other sites. The last entries of the
caches then compete by local majority, slowly or for ever. The first build also had a distance vector by which a site's peers
followed their nearest gateway. With the fleet of 4,000 peers, its gateways agreed after 11, 12 and 15 cycles, and once not in 20.

A throwaway cycle-level model with site-level candidates then compared variants: 10 seeds, 20 hubs, median / worst cycles
to one ordered list, and in brackets the runs that had not agreed after 20.

| variant | 300 one-peer sites | `sites-4000` | `sites-4000` without rates | hubs not in the seed's order, same three fleets |
| --- | --- | --- | --- | --- |
| own count, 4 backups | (6) | 15 (3) | 18 (3) | 0.8, 0.3, 4.9 |
| the same, with the own cache as a voice | (10) | 18 (4) | 20 (4) | 4.4, 0.4, 4.7 |
| the neighbours' links count too, as published | 20 (4) | 14 (3) | 17 (3) | 0.8, 0.3, 4.9 |
| the same, with 24 backups | 9 / 10 | 7 / 10 | 18 (2) | 0, 0, 4.8 |
| the neighbours' counts are added up (two hops) | (10) | (6) | (8) | 10.3, 3.0, 8.5 |
| a site's gateways pool their counts | (6) | 7 / 9 | 9 / 11 | 0.8, 3.9, 12.1 |
| the highest count spreads, counting for ever | 13 / 15 | 13 / 15 | 13 / 15 | 14.3, 5.1, 12.3 |
| **the highest count spreads, 3 counting cycles** | 8 / 8 | 8 / 8 | 8 / 8 | 15.2, 10.5, 14.6 |

Larger caches converge only because everything ties, which is the hash sort again. Adding up counts was a wrong guess: it
removes the ties that let one region displace another. Pooling does nothing for small sites.

Chosen: the last row. A maximum can be merged in any order, so the caches cannot lock in, a healed partition merges over a
single link, and peers without remote links need no rule of their own. It is the option that an earlier section rejects because
the best-linked peers would always win. They do have an advantage, which lasts until the links are redrawn: with links that never
changed, one of 16 fast sites was not elected in 100 rounds. Small sites have fewer gateways and are elected less often.

`python -m experiments.election_options FLEET OPTION SEEDS` runs the product's state machine, with new links for each seed:

| fleet | counting | seeds | cycles until the gateways agree | hub sites not in the seed's order | elections per fast site |
| --- | --- | --- | --- | --- | --- |
| `300x1` | `local` | 20 | 19, 20, and 18 times not in 20 | 3.0 of 20 | |
| `300x1` | 40 cycles | 20 | 11 to 17 | 13.3 | |
| `300x1` | 2 cycles | 20 | 7 | 17.7 | |
| `300x1` | **3 cycles** | 200 | 8 (195 runs) or 7 | 15.0 | 5 to 24, mean 13.3 |
| `sites-1000` | 3 cycles | 30 | 7 (28 runs) or 8 | 2.7 of 10 | 14 to 24, mean 18.8 |
| `sites-4000` | 3 cycles | 40 | 8 | 11.7 of 20 | 6 to 22, mean 13.1 |

Two cycles are faster, but then the count is only that of common neighbours, and nothing is reinforced. Three is the most that
agrees within 8. Real cycles are not synchronous, so a gateway's counting cycle ends when all its remote neighbours have reached it, and
a peer that joins after a neighbour has finished does not count. Otherwise a restart would raise every frequency to that peer's degree.

Only gateways are candidates while one is eligible. They alone have evidence of being reachable, and a candidate from deep in
a site would add the site's diameter to the cycles.

## Round 1 had hubs at slow sites
At 4,000 peers, a coordinator used a cache that had not converged. Now the roster's fast sites replace slow entries in the hub list until
the peer has heard a coordinator. They never enter a cache: as every peer would start with the same ones, the seed would decide again. They
are not used later, since a fast site that is dead or has withdrawn would stay in the list.

## Peers that can only dial out
With three of four sites behind NAT, nothing committed for 205 s in one run of three. Inbound links alone are not enough evidence: in a
small fleet, the peer that starts last has dialled all its links. So a gateway asks a neighbour to open a TCP connection to it. Its status
travels with its counter. A peer that knows a newer status sends it to neighbours that still list the old one; before, only a hub's own
neighbours dropped it when it withdrew. A dropped SYN takes 5 s to show, and round 1 had such a hub while untested peers ranked as
reachable ones did. They are now left out once a fast peer is known to be reachable.

## The hub count
It was sqrt(peers / 10) whatever the links, and "slow site" had two definitions: below half of the h-th best site for hubs, and below
half of the median uplink for sources. [The architecture](../docs/internals.md#overlay-and-hub-election) has the one rule that replaces them. The reference
fleets keep 4, 10 and 20 hubs.

- A minimum of 2 was tried first. One fast site among five slow ones then got 6 hubs, no site counted as slow, and a catch-up took 36 s, not under 32 s.
- Equal sites make every site a hub. A slow hub then has no replacement, and was kept: no commit for 600 s with 8 sites. The plan now shrinks.
- The link rate now ranks before the rotation. Two fast one-peer sites used to alternate with 10 Mbit/s sites.
- One very slow site lowers the threshold for all, since the rule only asks that hubs do not outlast it.

## Scenarios that changed with the new election
Passed seeds of `python -m simulator scenarios --seeds 0:10`, simulated, before and after:

| scenario | before | after | cause |
| --- | --- | --- | --- |
| `failover/H4-three-of-four-sites-only-dial-out` | 0 | 10 | |
| `slow-links/slow-site-stated-rate-missing` | 9 | 6 | On seed 0, round 1's coordinator is in the slow site, which no roster entry or measurement shows yet |
| `capacity/reference-stalls-of-2-s` | 9 | 8 | On seed 0, the coordinator replaces a live hub 62 s into round 1 |

## Filters can stall a fleet
Preferring fast links came before the tie-break. A simulator seed had 5 peers, one hub, and one fast peer, which was
wiped and therefore fenced. It won all 117 attempts and could not lead. From the fourth attempt of a round, the
election now ignores link rates and last round's hubs, and a peer that cannot lead withdraws.

That fix caused the next fault. Each peer that noticed a dead coordinator started one attempt more than it had last
heard of, so one failover ran through several, the filters dropped, and a 10 Mbit/s site became a hub: a round of 207 s
instead of 93 s on real processes. Peers now count from the attempt at their last pulse, and replacements are always filtered.

One seed in 10,000 then showed attempts cutting each other short for ever, because peers' timers had different phases.
Joining an attempt now restarts the timer.

## Liveness evidence
A hub's own counter travels with its cache entry, and the entry expires when the counter stops. Refreshing that
quickly would use most of the idle traffic budget, so it is slow (every 10 heartbeats). Fast evidence comes from the
roll call: the coordinator drops elected hubs that the last record does not list as present, and replaces any that
miss its own roll call.

## The election in detail

Each round has its own run of Elevator. A peer's *cache* lists the hubs and four backups, and starts with the peer itself. For three cycles,
each gateway counts how many of its neighbouring sites list a peer of each site, and keeps the most frequent entries. All neighbours in one
site count once. A seed from the ledger breaks ties, and a site of over six offers a peer that relays nothing in that round. Each entry carries the highest frequency that any gateway has counted, so all connected
peers end with the same cache, also after a partition. The gateways of 300 sites agree within 8 cycles, and the other peers take the result from them.

Before the frequency, these filters apply in order. Each one relaxes when too few peers pass it.

1. The peer can lead, and has not withdrawn because of a slow link.
2. It is a gateway that other sites can connect to. An inbound link shows that, or a neighbour that dials its address every 30 heartbeats.
3. Its site has no other hub.
4. Its site is fast enough for a hub.
5. It was no hub in the last round.
6. Its event loop has not stalled for half a heartbeat while it coordinated one of the last 100 rounds.
7. Its site had no hub in the last round.

An entry expires once its peer's counter has not increased for 60 heartbeats; the coordinator replaces a silent hub much sooner. If no
coordinator appears within the request timeout, a new attempt starts from empty caches, and from the fourth attempt on without filters 4 to 7.
Until a peer that has just started hears a coordinator, it takes fast sites from the roster in place of the slow ones in its cache.

With `S` sites and `h` hubs, a hub receives `(S - 1) / h` models and returns as many. That should take at most half as long as one model on the
slowest stated uplink. The default `h` is the count nearest to the square root of a tenth of the peers (at least 2) for which the `h` fastest
sites achieve that, by the slower direction of their links. If none does, it is the count up to 64 that comes closest. A site is *fast enough
for a hub* if it achieves that too, or has half the rate of the `h`-th fastest site. Slower sites also serve chunks to other sites only as a last resort.

| fleet | hubs | fast enough |
| --- | --- | --- |
| 4,000 peers: 61 sites at 500 Mbit/s, 91 at 100, and 148 with uplinks of 10 or 15 | 20 | 500 Mbit/s |
| 70 sites at 100 Mbit/s, and 131 at 10 | 40 | 100 Mbit/s |
| 8 sites at 10 Mbit/s | 8 | all |
| 1,000 peers without stated rates | 10 | all |

### Differences from Elevator and HEAL as published

| published | here |
| --- | --- |
| Hubs stay until they fail | A new election each round, with a seed from the ledger; last round's hubs are ineligible |
| The most frequent peers win | So they do among those that pass the [filters](../docs/internals.md#overlay-and-hub-election), with one voice per site |
| Each peer uses its own count in every cycle | Gateways count for three cycles, and the highest count of each site spreads |
| Random entries come from hubs | They come from the roster, so the sides of a partition merge |
| Each peer sends its model to a hub | Each site sends one batch, sharded over the hubs |
| Unweighted average, no commit, no disk | Sample-weighted, Paxos per round, a ledger of updates, an archive |
