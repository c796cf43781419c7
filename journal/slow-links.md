# Slow links, and link rates that are missing or wrong

## Problem
A site that needs longer than a round for one upload must still contribute, and must delay nobody. The inventory's
rates may be absent or false, so nothing may depend on them for progress.

## A batch that outlasts its round
Slices are useless once the hubs rotate. Options:

- Keep sending to the old hubs, which forward their slices to the new ones. That is a second transfer path, and one
  old hub's failure loses its slice.
- **Chosen:** send the whole batch to one hub, the carrier, which treats it like any relay's input. A one-peer site needs
  the same path anyway, since its second durable copy has to cross its link and must not cross it twice.

With real processes (`slow-site.toml`: 16 s per upload, a 6 s collect timeout), the site was in every third round, and no
round took over 7.2 s.

## Flow control
A window of half a second of the measured rate, over all connections, keeps the modem's queue short. With 4 s queues on
200 real peers, no peer was falsely presumed dead for long enough to lose an update from its round.

## What failed
All simulated: 8 peers, a 2 MiB model, one site at 0.4 Mbit/s that the roster shows as fast, so that it is elected.

| step | result |
| --- | --- |
| First version | No commit for 600 s in 2 of 4 runs. Six peers asked the slow coordinator for chunks at once, each timed out, and started again. |
| Slow peers withdraw from later elections; hubs' sums are paced per hub | Gaps of 280 to 310 s. The chunks still timed out. |
| A chunk request outlives its timeout, and other sources are merely asked as well | Seed 0 passed, and I took it as fixed. Seed 1 still stalled. |
| Requesters send keepalives. My guess was that the server closed the connection as idle | No gain: 7 of 24 runs stalled. Kept, since that close is possible. |
| A small request that times out no longer closes a connection on which a large reply is due | 0 of 24 stalled; gaps up to 187 s. This was the cause. |
| A slow hub is replaced, and a slow coordinator resigns, in the running round | No gap above 25 s in the first 7 rounds of 16 runs. |

One of those steps made any request "busy" while earlier replies were leaving slowly. The simulator passed it, but with 200 real peers and
wrong rates a slow hub declined the coordinator's request for its sum, and the round was collected again for many minutes. Only
model chunks, which another peer can serve, are declined now.

## A link that becomes slow during a round
Random seeds have transfers of milliseconds, so I ran 60 scripted cases at the default settings instead: 15 simulated peers, 80 MB, one hung trainer, and
ten faults on a hub or the coordinator in three phases. Crashes and cuts were handled. When the site fell back to 0.5 Mbit/s, 9 of 12 cases had an
empty round or none for 600 s.

| step | result |
| --- | --- |
| A sender reports a hub whose slice takes 8 times as long as another's | A cascade of 9 replacements. After a new plan, the hubs that already had their slice set the standard |
| Progress is projected, only a slice that was really sent counts, and a coordinator excludes at most 2 hubs | Needed a longer timeout for the sums too: at 7 s, the plan restarted before any verdict. 1 of 12 cases left |
| The pacer forgets its peak after a request of 10 s | Fixed that case, but undid the guard against the [cascade after F1](simulated-scale.md). Reverted |
| A sender all of whose slices lag reports the hub in its own site | 0 of 12; gaps up to 533 s |
| The same in a fleet of unstated 10 Mbit/s links, without a fault | Restarted rounds that would have finished. A sum or a spread is now given up only if it would use half of the time left under P5 |
| 3 sites of 6 with 10 Mbit/s uplinks and a 50 Mbit/s LAN, without a fault | 4 of 15 rounds took over 600 s (0.2.1: 1, and 3 nearly empty). The coordinator resigned for lack of votes in mid-spread. Sent bytes now count as progress: 0 of 15, at most 478 s |
| The uplink slows a few seconds into the spread | With that rule, a trickle kept the coordinator for over 2,500 s, and the fast start hid it from the projection. Progress now needs a third of the model, and the rate is that of the last 26 s: at most 543 s in 7 cases |
| The same in a site of 6, at 1.5 Mbit/s | 647 s: four coordinators in turn stalled on the same model. A stall without a vote from another site now gives the model up: at most 472 s in 9 cases. With unstated 10 Mbit/s links and no fault, 1 of 16 rounds restarted and had 2 of 12 updates |

A coordinator that gives up its model has voted for it, and so have its neighbours. They delay their next promise by one heartbeat, so that
a quorum without that vote forms first. A delayed promise is always safe.

With real peers, an update stayed with a holder at 500 kbit/s for up to 103 s, since its keepalives extended the request. A vector now goes to the next
holder if its first third is late, once.

## Rounds shorter than one chunk
With 1 s rounds, a simulated peer on 1 Mbit/s never held a new 1 MB model (P4): each round replaced the download before its first chunk arrived.

| step | slowest link that kept P4 (simulated) |
| --- | --- |
| A download with a request under way continues | 1 Mbit/s |
| Sources keep offering a round to a peer that is behind, and late replies lengthen the timeouts | 0.5 Mbit/s |
| Archive repair waits longer for a chunk, and a peer that is behind leaves the election | Also 128 kbit/s with 100 KB. Repeated repairs and unfinished slices had been two thirds of the bytes sent to it |

Real peers at 128 kbit/s with a 2 s queue still miss P4: 103 to 215 s with 1 s rounds (0.2.1: 105 to 118 s), and 19 to 61 s with 20 s rounds. The simulator does not
shape small frames. With 1 s rounds and a 200-byte model they are 8.5 KB/s each way, half of that link, and the smallest window is 8 s of it. Discarding the kernel's
buffer after a timeout made no measurable difference (701fcfd, reverted). I stated 1 Mbit/s as a limit of P4, which is a miss and no fix. At that rate, a model of 19 s
with 5 s rounds misses too (65 and 67 s), since a round waits for two downloads of 28 to 38 s.

Two experiments at 128 kbit/s with 1 s rounds did not remove the miss, in two real runs each. Without archive repair while behind, the lag was 50 and 105 s. With a smallest
window of 16 KiB and longer timeouts it was 108 and 170 s, and with both 49 and 122 s.

Reading each chunk in parts of 0.25 s keeps the link's queue short. Real runs of the promise check that passed:

| version | `slow_link_1mbit` | `slow_link_long_rounds` | `slow_link` |
| --- | --- | --- | --- |
| Parts | 2 of 2 | 1 of 2 | 0 of 2 |
| With the smaller window and longer timeouts | 2 of 2 | 2 of 2 | 0 of 2, and 0 of 4 without archive repair |
| Parts that count as progress, and faster backoff (a patch under `experiments/` in 8a131d8) | 3 of 3 | 3 of 3 | 0 of 3 |

The last version also missed P4 in three simulated tests of a slow uplink, probably because a slow source no longer times out. None was kept.
With the second, the peer received 6.8 KB/s of model bytes, enough for a model every 15 s, and about as much control traffic: 15 pulses a second were the largest part.
So most model bytes went to archive copies or to downloads that never finished.

## Congestion collapse with a small model
I should have traced before experimenting. A log of every frame of the slow peer showed a collapse: 23% of the inbound packets dropped, 66 handshakes in 93 s, and up to
four whole models requested at once. The 100 KB model was one chunk, so a request showed no progress, timed out, and was repeated while it was still arriving.

The smallest chunk and window were absolute sizes. But a link that meets P4 carries the model in under a minute, so **a fixed share of the model is short on every such link**.
That needs no partial chunks. Real runs of `slow_link`, each row adding to the one above:

| change | runs | time behind, s |
| --- | --- | --- |
| 0.2.2 | 1 | 98 |
| 16 chunks of at least 8 KiB, a smallest window of an eighth of the model, and a window that one slow transfer collapses | 8 | 37 to 60 |
| A lagging peer declines archive copies | 6 | 37 to 54. No gain here, but the other peers stop keeping every round that it skips |
| It throttles all links but one: 21 pulses a second become 6.5, and 5 to 6 KB/s of model bytes become 7.7 | 6 | 30 to 36, once 53 |
| The download's commit stays in the cache | 6 | 26 to 39 |
| Backoff from slow duplicates | 8 | 26 to 37 |

The run of 53 s discarded a download at 11 of 13 chunks, because its commit had left a cache of 8. In the simulator, 0.2.2 never catches up for that reason. Real peers
had hidden it: their congested ledger requests skipped most commits.

My first window shrank to the new floor at any delay above the target. A review found that rounds on a 0.6 s round trip then took 10.4 s instead of 6.0 s (simulated, 100 KB).
The floor now applies only after a delay of 2 s: 6.1 s. On a 1.2 s round trip they still take 14.4 s instead of 11.9 s.

At 1 Mbit/s with 19 s per model, a download now takes 22 s. The first one after the rate drops takes up to 50 s, since the whole model is already requested, and slices
are under way if the peer is a hub. The runs' longest times behind:

| option | runs | median, s | over 60 s |
| --- | --- | --- | --- |
| None | 13 | 55 | 2 |
| One duplicate request at a time | 7 | 53 | 1 |
| Resetting connections that time out | 11 | 58 | 3 |
| A pause after any slow duplicate, with or without the reset. It also delays the escape from a slow source | 24 | 50 | 2 |
| A pause per site of the source, only for overdue requests of several chunks | 11 | 49 | 1 |

A review found that this pause renewed itself while the source was slow as well: 5 of 20 simulated catch-ups missed P4 (0.2.2: 4). It is **kept, but only once per site**: 1 of 20,
as without it, though the median is 34 s instead of 25 s.

An upload there takes 60 to 85 s instead of 19 s, which fails the checker's limit of 60 s between included updates. Four pieces in flight instead of two did not help,
and neither did 32 chunks by much (3 runs each). Its replies and TCP's acknowledgements wait in the downlink's queue. [A later trace](#both-directions-of-a-slow-link-at-once) found the causes.

## A slow coordinator in short rounds
The next promise check failed twice, both times because the coordinator's link had become slow. Once nothing committed for 368 s. The lag rules know only stated rates, so
they allow minutes, and they count queued bytes as sent. But each peer knows how long the last round's spread took, which is about the cost of a restart.

| change | real runs that passed | longest gap, s |
| --- | --- | --- |
| None; the coordinator drops to 128 kbit/s, 20 s rounds | 3 of 8 | 79 |
| A sum or a spread is given up after 13 s and 4 such spreads, and a coordinator that loses a quorum's answers resigns | 14 of 14 | 56 |
| An earlier form of that, in `slow_coordinator` | 12 of 14: an update stayed with its slow carrier until the fault ended | 30 |
| The sender leaves a carrier after 3 rounds | 7 of 8: deferred for 64 s | 48 |
| After 2 rounds | 11 of 12: deferred for 63 s | 47 |
| After 1 round if the carrier was replaced as a hub | 10 of 10 | 47 |

A review narrowed two rules. Resigning after one pause of a bare quorum took a gap from 376 to 561 s at 80 MB, so it now needs a spread below one heartbeat.
Leaving carriers after empty rounds cut the included updates from 15 and 17 to 9 and 10 where every upload outlasts the collect timeout. They are now 13 and 14 (simulated).

### Tests that passed by their seed
Two bitmaps in the record shifted the timing, and four simulated tests failed. Over 16 seeds, three of them fail on 0.2.2 too.

| test | cause | change | failing seeds of 16, 0.2.2 / after |
| --- | --- | --- | --- |
| A coordinator loses power late, or its disk hangs | Fast sites measured a shared hub as their own slow link and withdrew, so a 10 Mbit/s site coordinated | A rate counts as slow only below half of the site's share of the hubs | P5: 2 / 0. Fewer updates than expected: 3 / 4 to 5 |
| All hubs are killed | Stale link lists elected the dead hubs again | A repeated election ignores them | 0 / 0, and 1 in between |
| A slow site delays nobody | A fast peer waited for a chunk from the slow site | Withdrawn neighbours serve only after a stall | 2 / 2, not traced |

The needless withdrawals had also scattered the second copies of one-peer sites over peers that were no longer hubs. Without that, two lost coordinators take every copy with them, all
sites resend at once, and 11 of 12 runs with two or three losses missed P5. At 540 s such a round now continues with the coordinator as its only hub: none of 24 runs missed P5
(0.2.2: 2). **The price is that this round has 1 to 4 updates, where 0.2.2 mostly had 9 to 14**; the rest follow in the next round. The test of two losses therefore no longer asks for 8.
Resending to peers that are not hubs gave up to 10, but deferred more after a single loss, and was not kept.

## Both directions of a slow link at once
The case of 1 Mbit/s and 19 s per model, traced with every frame, the queues and `ss -ti` each second. All runs are real processes on an overloaded machine, and in half of them the peer is a hub when the rate drops.
With headers, the link needs 20.5 s per model, so the time behind cannot be much below 41 s, nor the time between included updates below 21 s.

The downlink carried 106 to 116 KB/s, of which 82 to 95 KB/s were chunks and about 1 KB/s control messages. The uplink was half idle. I had blamed the pacer, which was the least of five causes:

| cause | evidence | change |
| --- | --- | --- |
| BBR, this kernel's default, limits its window by the minimum round trip | With acknowledgements queued behind chunks, the window was 10 packets, 100 KB waited in the socket, and the uplink's queue was empty | A connection whose round trip is mostly queueing switches to CUBIC, or to Reno if that is not permitted |
| Requests of 1 MiB cannot be withdrawn | Up to 1.3 MB of slices arrived for a finished plan. Pieces timed out while they were arriving, and an upload started again at up to 5 further holders | A request between sites has at most a sixteenth of the model, and one delay of 2 s cuts the window to four of them |
| The rule of the first third cannot tell whose link is slow | It discarded 8 to 21 s of most uploads | A probe to a third site decides. The old rule remains where no probe can: inside a site, with two sites, or above about 300 KB/s |
| An upload shared its connection with chunks | Its replies took 4 to 8 s | A download avoids the target of an upload |
| Two pieces in flight used half of the window | 64 KB against the download's 300 KB, over the same round trip | Four pieces between sites |

Duplicates now follow one rule instead of the pause per site: a source gets one only if its latest request took a third of the overdue request's age, or after 20 s.

| version | runs | time behind, s | time between included updates, s |
| --- | --- | --- | --- |
| 0.2.3 | 14 | 42 to 51, once 61 | 77 to 120 |
| **All changes** | 24 | 40 to 52, once 58 | 35 to 52, and 60, 60 and 62 |
| The same before the last three adjustments: the limit of 20 s, and the steps and the cache of the probe | 14 | 42 to 55 | 35 to 52 |
| All but the switch from BBR | 4 | 44 to 50 | 66 to 125 |
| All but the smaller requests | 4 | 46 to 58 | 43 to 76 |
| All but the probe | 4 | 45 to 59 | 35 to 52 |
| All but avoiding the target | 4 | 45 to 48 | 57 to 62 |
| With two pieces in flight | 4 | 45 to 47 | 57 to 71 |
| Without any limit on duplicates | 4 | 49 to 54 | 38 to 45 |

**The median time behind did not improve.** It was already near the bound, and the two directions compete: a working upload queues the download's requests, which makes a download 1 to 3 s longer.
In the run of 58 s, one download took 32 s while the downlink was half idle, two minutes after the drop. I did not find out why.

In three of the four longest times between updates, a piece timed out 22 to 29 s into an upload, which started again on another holder. Such a push now resumes on its holder, at the cost of one more
timeout if that holder is dead. Only a simulated test shows this gain, since I found no resumed push in the next real runs. Those 24 runs, 20 of them as a hub, were 43 to 56 s behind,
with 35 to 45 s between updates, and once each 55, 57 and 60 s. In the last, the probe's rule left the holder after 30 s.

What failed or was not kept, in the order tried:

| option | runs | time behind, s | between updates, s |
| --- | --- | --- | --- |
| Partial frames count as progress and are answered with keepalives, a cancelled transfer resets its connection, and the pacer uses one-way delay from timestamps in the replies | 8 | 42 to 68 | 55 to 115 |
| The same without the timestamps | 8 | 43 to 62 | 41 to 99 |
| Smaller requests, the probe and the rule for duplicates instead of the reset, on BBR | 8 | 46 to 56 | 56 to 153 |
| The same with CUBIC on every connection, with and without timestamps | 8 and 6 | 49 to 56 | 35 to 55 |
| The switch from BBR instead, no timestamps, and the faster cut of the window | 10 | 44 to 50 | 34 to 40 |
| The same with three pieces in flight | 10 | 45 to 49 | 41 to 55 |
| The same with four, without preferring the source of the latest chunk | 10 | 46 to 54 | 33 to 40 |

One-way delay gained nothing, since the window stays at its floor on this link. Progress by partial frames did harm: the timeout of a piece is also how a fast sender leaves a slow holder. With it,
and a probe only at a late first third, 8 of 15 runs of `slow_hub`, `slow_staleness` and `slow_coordinator` failed. I removed it, and a slow push is now examined every 8 s.

Costs, old against new:

- `slow_link`, 19 runs each: 24 to 45 s behind against 26 to 40 s, and 17 to 51 s between updates against 16 to 48 s. `slow_link_1mbit`, 3 runs each: 18 to 21 s behind against 22 to 23 s,
  and 19 to 26 s between updates against 14 to 18 s. The other `slow_*` scenarios and `lossy_link` differ by less than their runs do. One of 7 runs of `slow_staleness` failed with 62 s
  (0 of 10 before, up to 57 s): a replaced hub starts the wait for an expiring update again.
- `benchmarks.rounds --peers 50`, 4 alternating runs: 0.66 to 0.81 s per round against 0.59 to 0.73 s.
- Smaller requests need more round trips. Simulated back-to-back rounds of 4 MB take 3.5 s instead of 3.0 s on a round trip of 100 ms, and 2.1 s as before on 30 ms. Models from 16 MiB keep their request size.
- Probes use the slow uplink. Repeated every 40 s they took 3% of 0.4 Mbit/s, so a second result now lasts 10 minutes, or until a fast piece disproves it: 0.7%.
  The simulated test of a site whose stated rate is too high needs a ninth batch within 450 s, and misses that on 3 of 8 seeds (before: 0).

### The only fast source has withdrawn
A simulated catch-up test failed after these changes, and on 8 of 16 seeds before them, 6 times by missing P4. The only fast site had withdrawn from the election, so it would serve only
after a stall, and the slow sources never stalled. Once the search for a fast source fails, a download now uses the avoided neighbours too: 0 of 16.

### A slow first coordinator
The test that a slow site delays nobody fails on 2 of 16 seeds, and my guess above was wrong. In those, the slow site coordinates the first round, before anything is measured, and has the only copy of
the model. Six peers ask it for the same chunks, so the 8 chunks cross its uplink about three times. The test allows a gap of 99 s. Simulated, the first two rounds of 64 seeds:

| option | seeds over 99 s | longest gap, s |
| --- | --- | --- |
| None | 13 | 177 |
| A random chunk from a slow or busy source | 13 | 147 |
| With one request at a time to a busy source | 12 | 157 |
| A slow source answers "busy" for a chunk that it is sending to another peer | 5 | 126 |
| All three | 3 | 111 |

None was kept. A source cannot tell its own slow uplink from a slow receiver, which could then withhold a chunk from every other site.
Release 0.2.4 requests [rare chunks first](failover.md#dividing-p5s-ten-minutes), from a random offset.

### A relay whose own port is slow
In one run of `slow_hub`, an acknowledged update stayed 58 s with a relay whose port fell to 500 kbit/s just after the acknowledgement. Senders never left a relay of their own site, since
another shares the same uplink. A slow site uplink does not delay the LAN, so they now leave one that takes over 0.5 s to confirm an offer. Only a simulated test shows the gain.

### Two tests with a faulty setup
Both failed once the chunk order changed. Their seeds, limits and assertions were kept. A review approved each replacement, and showed that it fails without the behaviour under test.

| test | defect | replacement |
| --- | --- | --- |
| Updates go around a slow relay | The connection was already closed on 5 of 24 seeds of 0.2.3. Without the redirect, the test failed on only 3 of 8 seeds | **The fault starts later**, with the sender's update, and the connection stays open. Without the redirect it fails on 12 of 12; with the later fault alone, on 1 |
| A long push resumes | Its partition also failed the new connection, on 13 of 16 seeds | One piece times out instead, so no connection is closed |

## Left as it is
Once the peers of a slow site are on different base rounds, each upload carries fewer updates: 14 instead of 28 in 600 s
in one simulated run. The link is fully used, but a batch cannot mix base rounds, whose weights differ.
