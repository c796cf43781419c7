# Failing over in seconds

## Problem

With 4 MB on the WAN a round takes 7 s, and a frozen hub, relay or coordinator added up to 13 s. The timeouts had been chosen for 80 MB, where a
false suspicion costs every site a minute of its uplink.

## Design

| part | why |
| --- | --- |
| Pings four times a second, only between the coordinator and its hubs and from a sender to its relay, from 10 s before the opening | A shorter heartbeat interval would multiply the idle traffic of every site. An idle fleet sends no ping |
| The timeout is half the time to resend the peer's chunks, and at least 1 s | Waiting and replacing then cost about the same. With 80 MB in the exact precision, only a refused connection is faster than `failure_timeout` |
| A late ping starts one flooded heartbeat, which every peer answers at once | It is an indirect probe of the suspect, the coordinator's answer to a suspicion, the list of the peers that failed too (F2, F3), and the list of replacements. The verdict waits for twice the time of a quorum |
| A suspect that answers multiplies the fleet's timeouts by 1.5, and each round by 0.95 | Roles rotate, so no peer has a history of its own. It also bounds how often a half-connected hub can challenge (rule S5) |
| A site reports its silent relay | A fleet of under 20 otherwise waited 6.5 s for that peer's own update |
| A liveness check's lost peers leave the importers' forest, and a hub takes a slow hub's shard at once | Each caused a stall of 3 s: F2's round fell from 14.1 to 10.6 s, and F3's three rounds from 10.6, 9.5 and 9.5 s to 8.2, 8.5 and 6.5 s (simulated) |

No rule of voting changed. The models in `spec/` let any peer start a higher ballot at any time, which covers an earlier suspicion.

## Backup hubs

`experiments/failover_options.py` has the other designs. Simulated: 70 peers with 5 hubs, 4 MB on the reference links, seed 0, the fault at 40% of the round, one run each.
Cells are seconds per round. The last column is the upload of a 10 Mbit/s site without a fault, in models.

| design | no fault | frozen hub | F2 | F3 | upload |
| --- | --- | --- | --- | --- | --- |
| Timeouts of 0.3.0 | 6.5 to 8.7 | 13.3 | 25.7 | 12.1 | 1.01 |
| A backup at the first doubt | 6.5 to 8.7 | 13.4 | 28.6 | 12.6 | 1.01 |
| A backup always | 9.7 to 10.2 | 13.1 | 23.7 | 11.0 | 2.01 |
| A backup always, with pings | 9.7 to 10.0 | 9.5 | 17.7 | 9.1 | 2.01 |
| **Pings** (chosen), before the change of the forest | 6.7 to 7.1 | 8.3 | 14.1 | 8.2 | 1.01 |

A backup at the first doubt gains nothing. The hub also holds finished shards and must compute its part, so the round waits for the coordinator's verdict anyway.
A permanent backup hides the resend, and pays 3 s and twice the upload for that in every round.

## Results

Real processes: `failover.toml`, `failover-sites.toml` and `grey.toml` side by side on a 32-core VM, three alternated runs, before the change of the forest.
The older commit (3313884a) also lacks timed training and the flush. An undisturbed round takes 5.0 s, and the period of `grey.toml` is 20 s.

| round, in seconds | before | after |
| --- | --- | --- |
| Frozen hub | 16.7, 8.3, 9.7 | 5.1, 6.6, 4.9 |
| Frozen coordinator | 9.3, 8.1, 21.8 | 7.3, 5.6, 7.7 |
| Frozen relay, which had already uploaded | 4.7, 4.2, 5.6 | 5.2, 6.0, 4.7 |
| F2 | 14.7, 14.3, 22.7 | 7.4, 7.3, 6.5 |
| After F2 | 4.9, 6.2, 6.1 | 7.5, 7.7, 7.6 |
| F3 | 9.2, 9.3, 11.3 | 8.6, 8.2, 9.2 |
| After F3 | 12.4, 6.5, 6.4 | 13.5, 13.4, 11.8 |
| The worst with grey failures | 27.8, 40.0, 29.3 | 36.1, 26.5, 26.8 |

The rounds after a return became slower. They now have more updates than peers (80 to 90, of 64), since a returning box trains beside its unsettled update, and its site uploads two batches.
On a machine with a load of 90 to 120 on 32 cores, 10 rounds of the same fleet replaced no hub.

Simulated with `benchmarks/failover.py --seed 1`, where a round takes 6.6 s. Each cell has the delay of a fault at 20%, 60% and 90% of its round.

| fault | seconds |
| --- | --- |
| Frozen hub; coordinator; relay | -0.1, 0.6, 0.8; 0.0, 0.7, 2.7; 1.4, 1.6, 0.0 |
| F2; F3 | 1.4, 4.1, 6.1; 1.7, 2.7, 0.9. The worst rounds after the return took 13.5 and 11.0 s |
| A hub; the coordinator runs for 40 ms of each second | 2.3, 6.1, 0.6; 6.2, 5.9, 2.4. A following round took up to 14.3 s |
| A hub's site has 1% of its rates | 0.9, 10.2, 2.6 |
| Grey failures on a tenth of the peers | 10.3, 14.0, 0.6. Later rounds took up to 31 s, since the flush leaves out only 5% |

**Still above 3 s.** A box that is alone in its site keeps its second copy on a hub, and must send it whole again: up to 4.4 s of delay with seed 0.

**The burst of 8,161 messages** from one peer in an F1 round of 4,000 has a likely cause. Every site retried its dead hub twice a second through the broadcast tree, and the
hub's neighbours forwarded and refused each retry. With 24 simulated sites, one such peer sent 542 messages, 379 of them for that, against a median of 101. Now none exceeds three times the median.

**The compact precision does not end the rows about slow sites.** Both expected failures of `test_slow_site.py` still fail with it. In the promise check's `slow_upload_outages`, one compact run
included every update within 12.4 s, and ended without its trigger, a missed round.

## Deadlines in place of the diagnosis

A sender used to probe a third peer before it blamed a hub, and the coordinator then measured the hub's intake. The sender's other shards are the same evidence,
for free: a shard is overdue at three times their median duration, plus two suspicion timeouts. A wrong report moves nothing, since only the coordinator replaces a hub.

| first attempt | what failed | now |
| --- | --- | --- |
| Only finished uploads measure the uplink | A site at 200 kbit/s was elected again every 10 rounds, and its update never arrived | A transfer counts from its deadline on |
| Any overdue upload withdraws the sender from the elections | One slow hub withdrew all its senders, and 10 rounds had one hub | A shard that meets its deadline clears the verdict |
| Reports count only before the close | With a collect timeout of 2 s, a hub at 1 Mbit/s held a round for 49 s | They count until the proposal |
| Any late ping counts against a relay | On a busy LAN of 6 Mbit/s, two peers left each other while their copies advanced | A ping behind an advancing frame does not count |
| Only one or two steps of the backoff outlast a round, since one congested hub had raised it eightfold | With round trips of 0.7 s, a live coordinator was replaced | The whole backoff stays, so such a hub slows the detection for up to 40 rounds. A shard's slack is at most 5 s |
| A ping's time includes its handshake | With 4,000 real peers, the first ping of each round waited behind 300 handshakes, and the backoff stayed at 3.2 to 5 | A hub's heartbeat responses decide while the dial lasts |
| The relay's pings restarted with each repeated offer | A miss was forgotten, and detection took 3.2 s | One monitor for as long as the relay holds the vector |

## A neighbour that a plan excludes
Since 551a09ef, a box leaves its replica in the site as soon as a plan excludes that peer. A plan also excludes a hub for its site's slow link, and the box then copies its update to another site, beside the site's batch.
At 128 kbit/s, `very-slow-site` missed its 420 s in 2 of 8 runs, where one upload takes about 250 s. It passed 3 of 3 on 5f84146.
[The fix](one-batch-on-a-slow-uplink.md) leaves a replica in the site only if it misses its pings.
