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

`python experiments/election_options.py PEERS SITES CAP`, simulated at cycle level, 6 seeds, at most 20 cycles:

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
but almost never on all hubs. These runs predate the [gateways](control-traffic.md), which the script now models.

Considered and not built: spreading each peer's highest count as a score. That converges in the graph's diameter,
but the best-linked peers would win every round.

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
