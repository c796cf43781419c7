# Every batch waited in the queue of the slowest hub

**Problem.** On 4,000 peers on 125 VMs, with streaming, the median batch was encoded after 3.6 s and at the hubs after 9 to 13 s. Nearly all 300 batches finished within a second of each other.

**What the hubs did** (separate machines, 11 rounds without a fault, seconds from the previous commit):

| | median hub | the hub with the most CPU time, by round |
| --- | --- | --- |
| CPU seconds until its own update is acknowledged; a plain box has 0.4 | 1.5 | 1.2 to 3.1 |
| CPU seconds until the reduction | 5.3 | 7.0 to 12.2 |
| Messages sent until then | 1,774 | 1,955 to 3,122 |

From its acknowledgement on, the busiest hub computed for about one second per second in most rounds, with almost no time in the run queue. Two profiles of hubs, 533 samples together, have 29% in handshakes,
15% in the verification of shards, 8% in storing whole updates, 7% in encoding their own, and 10% in TLS reads and writes. The samples of the handshakes include the run queue of the round's start.
The admission's bookkeeping, the patches and the signatures have under 3% each, so I left them alone. No shard wakes `Relay.run`.

**Method.** The script of [shards-in-memory.md](shards-in-memory.md): one real hub process, 300 TLS senders in a second one, the reduced shard checked. The senders now obey their windows, and all start at once.
Three runs each, side by side, on 10 cores of a loaded VM. The one sender process limits the wall time, so the table has CPU time.

| variant | CPU seconds of the event loop | replies | peak RSS, MB |
| --- | --- | --- | --- |
| 7 chunks per shard, before | 1.69, 1.89, 1.46 | 1,604 | 310 to 313 |
| 7 chunks, with change 1 | 1.53, 1.72, 1.35 | 900 | 325 to 326 |
| 4 chunks, with change 1: the effect of change 3 | 1.06, 0.93, 1.00 | 900 | 246 to 248 |
| 4 chunks and the handshakes, before | 1.88, 1.71, 1.93 | 942 to 957 | 240 to 241 |
| The same with change 1, and one thread for the handshakes | 1.00, 1.47, 1.30 | 900 | 248 |
| The same with two threads: change 2 | 1.25, 1.27, 1.46 | 900 | 247 to 249 |

The RSS includes the script's own copy of the batches, 74 or 42 MB.

1. **Buffered shards need no share of the receive window.** A hub that fell behind had granted its 32 MiB to 140 senders, and the others then sent single blocks: two requests for each chunk. So the slowest hub also got the most messages.
   The windows of shards now use the free part of the shard buffer first. Payloads and buffers together have the same bound as before, but the measured peak is 7 to 14 MB higher.
2. **Handshakes run in two threads** while more than 8 inbound ones are in progress. OpenSSL computes without the GIL. The process needs as much CPU time as before, and the longest delay of a timer fell from 0.37 to 0.49 s to 0.11 to 0.26.
   One thread did as well here. Two get a larger share of a machine whose cores are all busy, which I did not measure. Earlier dials are not possible, since the roots dial at the round's first heartbeat, and no session can be resumed, since hubs and roots rotate.
3. **A fleet of 128 sites or more has one hub per 8 sites,** 37 instead of 20 for 300 sites. An 80 MB model then still has one group, so the reduction exchanges no partial sums, and a hub has 3 or 4 chunks instead of 6 or 7.
   It also relays half as many updates of single boxes, and buffers 30 MB less. Two groups would halve the handshakes too, but [lengthened the step after the close by 1.3 s](release-on-4000-peers.md).

**Cost of change 3,** estimated: 17 more connections, offers and manifests for each site's root and for the coordinator, which is 0.1 s of CPU and 3% of an upload. A round is almost twice as likely to lose a hub, and then half as much is sent again.
From 320 sites on, an 80 MB model has two groups. Smaller fleets keep their count, since their hubs were not the bottleneck and their thin links would pay for the connections.

**Not measured.** None of this has run on separate machines. `--hub-count 20` gives the former count for a comparison.

**Tests.** `tests/unit/core/test_receive_window.py`, `tests/unit/test_handshake_threads.py`, `tests/unit/core/test_hub_count.py`.
