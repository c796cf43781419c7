# A third of the fleet loses power with the coordinator

With 4,000 peers that round took 27 s, and the fault came 16.7 s into it, when the delta was spreading. Traced in the simulator:
`python -m benchmarks.failover --peers 500 --max-site-size 2 --model-bytes 5.5e6 --fault F3+coordinator`, 90 peers with 7 hubs, and a round of 8.3 s.

| after the fault | what happens |
| --- | --- |
| 0.7 s | A hub's ping is late |
| 1.2 s, and 0.5 s more for each dead successor | A successor starts its ballot |
| 1.7 s | Its liveness check has found all lost peers. One plan replaces the hubs among them |
| A fault during the uploads | The sites resend the lost shards. The delay is the time so far, plus the lost share of an upload |
| A fault during the downloads | **Every request to a dead source waited for its timeout of 5 s,** although the coordinator knew of the loss |

**Fix.** The heartbeat after a liveness check carries the lost peers, which used to wait for a failure timeout. A download then asks other sources for the chunks that it has requested from them.
The request stays open, so a peer that was only late loses nothing. A successor that resumes a candidate delta also replaces all lost hubs in one plan, where it needed two.

The round's delay in seconds, simulated, for seeds 1 to 3. The two trees differ only in that step of the download.

| time of the fault in the round | before | after |
| --- | --- | --- |
| 1.5%, while slow sites fetch the last delta | 6.9, 5.1, 5.4 | 4.5, 1.9, 2.1 |
| 93% | 6.5, 3.5, 4.9 | 5.4, 2.7, 1.9 |
| 96% | 5.2, 2.5, 3.7 | 2.6, 1.7, 2.2 |

The next round is up to 1.9 s longer or 3.0 s shorter, since it starts before the last sites have the delta.

**One next round took 21 to 23 s,** with and without that step: for 10 s nobody received one live hub's shard, and it was replaced as slow. A server declines requests while three replies are slow,
and replies to dead peers stayed queued for a minute. They no longer count (`test_replies_to_dead_peers_do_not_make_a_service_busy`). That this caused the round is an inference, since later commits shifted that seed.

**What failed.** Closing the silent links to lost peers at once, and dialling only live ones, gave delays of 5.0, 2.9 and 2.2 s, against 3.8, 3.2 and 2.2 s without it (seed 0).

**What remains.** The detection's 1.7 s, longer after false suspicions, and the resend. A box that is alone in its site sends its whole update again if its second copy was on a lost hub.
The 4,000-peer round has not been repeated.

**Test.** `test_downloads_leave_the_sources_that_lose_power_with_the_coordinator`.
