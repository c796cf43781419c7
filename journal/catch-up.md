# Catching up within 60 s

A simulated day with a 10 s heartbeat missed P4 three times, with up to 103 s. The heartbeat was the suspect. It was one of
seven causes, and the default heartbeat missed P4 too. All figures are simulated: an 80 MB model, and sites with 10 Mbit/s up and
30 Mbit/s down, where the download alone takes 21.3 s.

## Reproducing it

Outages at random times, one after another on every slow site, gave 2 misses in 1,182 catch-ups. Most
outages hit an idle link. Outages that **interrupt a download** gave 30 in 2,088. A trace printed, for each second
of a late catch-up, the peer's links, sources, requests and chunks.

The checker had hidden misses. A large run sampled statuses every 5 heartbeats, so up to 70 s passed at the default heartbeat and
up to 110 s at 10 s. It now also checks the deadline when a peer reports a round.

## Causes

| | what the trace showed | cause | fix |
| --- | --- | --- | --- |
| 1 | 66 s, with a 100 Mbit/s neighbour almost unused | A slow downlink has two requests in flight. They went to random sources, and a slow one held each for seconds. | The source with the least expected delay, by the roster's rates |
| 2 | The same, from the first second after the outage | The outage counted as a stall, which admits slow sources for the rest of the download. | The delays start again when no remote source is left |
| 3 | Only neighbours with 10 or 15 Mbit/s | A returning peer has 3 to 5 random links. | After a second without a fast source for a committed round, dial one |
| 4 | 65 to 71 s, for two models | The peer finished a download that had become outdated during the outage. | Drop it if no quorum was heard since its last chunk |
| 5 | Twice the model's bytes on the link | Two importers requested the same chunks, so neither ever got one from the other, which is what stops the second. | A chunk that a local neighbour has first counts as local progress |
| 6 | 60 and 82 s, with a fast neighbour idle | A request that timed out in the outage marked its source as slow for good. | The mark does not count against slower sources, and ends with a timely reply. A busy or failing source does not prevent fix 3. |
| 7 | 23 s without a request, at 10 s only | The wait for the site's importer followed the heartbeat. | It follows it up to 2 s |

The table has the longest times. They run from the reconnection, or from a later commit, until the peer holds that round. The fleets have 90 to 110 peers and
back-to-back rounds. In "mixed", most peers have slow uplinks.

| code | reference sites, 2 s | mixed, 2 s | reference sites, 10 s, pieces 8 times larger |
| --- | --- | --- | --- |
| before | 77 s (14 of 794 over 60 s) | 64 s (4 of 372) | 84 s (12 of 922) |
| fixes 1 to 5, and 7 | 60 s (0 of 658) | 36 s (0 of 855) | 59 s (0 of 929) |
| the same with gateways, other seeds | 40 s (0 of 441) | 82 s (3 of 853) | |
| and most of fix 6 | 42 s (0 of 250) | 37 s (0 of 502) | |

The fixes were not timed one by one. The [scenarios](scenario-table.md) `catch-up/*` and `tests/unit/core/test_import_policy.py` isolate them.

## Wrong guesses

- That the first 400 catch-ups after the fixes were enough. Cause 6 showed after 250 more, and in another fleet.
- That a download should be dropped once its peer was ever cut off. A peer then gave up 8 of 10 chunks for a round that
  committed 35 s after its return, and needed 60 s.
- That a download without progress for some time is one that was cut off. On a slow link without a stated rate that always holds,
  so the peer would never finish. Not built.

## What remains

A request on a connection from before the outage can wait for its timeout, which follows the heartbeat. The most that timeouts added
to one download was 16 s at the default, and 38 s at 10 s. So `init` and `members` warn when the download plus 10 s and 4
heartbeats exceeds 60 s. Refusing long heartbeats was rejected: with a small model they meet P4.

A later run at 10 s still missed P4 once in 760 catch-ups (seed 970052, peer p45, 7,138 to 7,200 s). It is traced
[below](#three-more-waits).

A round that commits just after a return follows the download of the one before, so it arrives up to two downloads after its commit.
The 42 s above is such a case. Dropping a download that is less than half done would make that 1.5 downloads, but a slow peer
under fast rounds must finish some. Not built.

## Archive repair

After one timeout, a repair asked 8 peers for the same piece, and it never yielded.

| option | result |
| --- | --- |
| `Download` and the spread's pacer | Not built. It keeps two requests in flight for each peer, where the repair had one, and it never gives up, which the API's 503 needs. |
| Search with a 1-byte read, then read from one holder, a fast one if possible | No piece is sent twice. Chosen. |
| Wait while this peer's download of a round receives chunks | With 4 peers of a site repairing, the catch-up takes under 28 s instead of over 60 s. A site's peers download at the same time, so they all yield. Chosen. |
| Pause for 3 times the queueing delay of the last chunk | 6 repairs and a round on one link: 241 s, against 135 s before. The peers paused and resumed together. |
| The same pause, times a random 0 to 2 | 172 s, with 2.3 instead of 5.9 transfers queued on the link. A lone repair is unchanged at 26 s. Chosen. |

A simulated piece had been the whole model. It is now one chunk, as in production. That showed that a repair can join the intact
chunks of copies which are all damaged.

## A peer that can reach one member only

40 peers, one of them cut off from all but one. Seconds until it has caught up, over 8 seeds:

| the member | before | now |
| --- | --- | --- |
| was added during the cut, and is not among the 8 newest | over 100 in all 8 | 15 to 20 |
| is known to the peer | 9 to 67, and once over 100 | 6 to 17 |

Added and moved members now dial the absent peers that they have not seen since, and a peer without a link to another site dials
the roster in turn instead of at random. Both stop at 128 peers. Trying every pair of 4,000 peers in time would take each cut-off
peer 130 dials a second, and the dials inside a minority succeed and cost a handshake each.

### In a fleet of 4,000

| option | result |
| --- | --- |
| Dial faster | Not built. A dial inside a minority costs a handshake, and on an overloaded machine a slow handshake looks like a cut, which would cause more of them. |
| Probe the TCP port, and dial only what answers | 0.17 to 0.24 ms of CPU for both ends, and 0.06 ms if refused, against 2.5 to 3.7 ms with TLS (real sockets, loopback). Chosen. |
| Each peer probes a random share, by the size of the roll call | Not built. A given member is missed in a share of all sweeps. |
| The cut-off peers gossip a bitmap of themselves, and each site divides the other members | No probe succeeds until there is a path. Chosen. The bitmap travels in `Link`, since release 0.2.1 closes a connection at an unknown type. |
| Every pair of peers | Not built. A site of 96 would send 23,000 SYNs a second. |
| Up to 1,000 probes a second, so that 4 peers try every pair | Built, then lowered to 250: a site of 8 opened 867 flows a second, which would fill a small router's connection table. |

On the reference sites with pieces 8 times larger, 6 single peers and 4 sites were cut off for round 1. Each could then reach one random member with a fast uplink.

| peers, seed | code | found the member, s | held the round, s |
| --- | --- | --- | --- |
| 1,000, 3200001 | before | 15, 41.5, and 8 not in 62 | 32, and 9 not in 62 |
| 1,000, 3200001 | 1,000 probes a second | 1 to 10.5 | 8 to 37 |
| 4,000, 3200000 | 1,000 probes a second | 1 to 18.5 | 8 to 43.5 |
| 4,000, 3200002 | 250 probes a second | 7.5 to 18.5 | 19 to 51.5 |

With 475 of the 1,000 peers cut off, handshakes went from 125 to 137 a second, and messages from 11,200 to 12,800, beside 1,700 probes (one run each).

The peer that found the member used to retire that link after two rounds, and so cut its site off again. It now remains a gateway while its dials fail.
The first sweep went through the roster in order, and so was slower than the old one for a member that it had just learnt of. Such members are now probed at once.

Still open: one peer of a large cut-off site with the only path, and a member that the cut-off peer does not know, which searches only 3 absent peers in 16 s.

## Three more waits

Seed 970052 reached its miss only at the parent of 7befbfd, and not at release 0.2.1.

| what the trace showed | cause | fix | scripted test |
| --- | --- | --- | --- |
| Seed 970052: 21 s without a request, and then over 20 s for the last chunk, which every neighbour had | Two requests from the outage were pending at peers that were no longer neighbours, so no link failure could end them. The outage's timeouts had raised the pacer's timeout to 260 s. | Other sources may be asked one step after a link is retired | Over 60 s before, under 32 s after |
| Seed 980025: 58 s, with up to 25 s for one chunk over the LAN | The three slowest peers were the roots of their sites' trees. Peers whose relay is not yet listening resend their updates to the root, whose download then has a few of the connections on its port. | With over 16 incomplete vectors, a peer delays its replies to pieces from its site while it downloads | 51 s before, 6.2 s after |
| A peer with the only path out of a site of 32 waited 16 s | It waited for the importers ranked before it | Such a peer waits for one step at most | 39 s before, under 30 s after |

The trace of seed 980025 did not record the updates, so their part is inferred from the roots and from the scripted test. The first script did not
show it: a box without power drops the SYN, and the retry succeeds. Only a box that is up and refuses the connection sends its children to the root.

## The longest commit gap

The 570 s of seed 2010386 had no fault: the operator had set a collect timeout of 270 s, and a straggler added that to the period of 300 s.
At the defaults, a straggler and then either one hung disk or two power losses of coordinators exceeded 600 s. The scenarios `commit-gap/*` have both.

## Fixed seeds

Without its fix, seed 800170 still failed, but seed 911630 passed. Both defects now have a scripted test in `tests/simulation/test_membership.py`
that fails without the fix. The second asserts the routes, and does not build the cycle itself.

## Pruning and renewal as random faults

The simulator now prunes rounds and renews keys in a quarter of its seeds. 1,800 such seeds of 5 to 20 peers (971100 to 972099 and
973000 to 973799) pruned 2,980 rounds and revoked the keys of 4,270 peers, without a violation.
