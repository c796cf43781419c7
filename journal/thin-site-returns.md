# A large site on 128 kbit/s lagged after an outage

**Found by** a sweep of fleets for which `init` gives no warning: 13 peers returned into back-to-back rounds, and lagged by 80 s. All figures are simulated.

| cause | fix |
| --- | --- |
| Each peer took the site's link for its own ledger, 4 of 16 kB/s. It waited 0.5 s per rank for a neighbour, and a fetch took 3 s | While a thin site lags, the ranks are fixed and 3 s apart |
| A lagging peer hears only commits, which came over 3 s apart. Its feed then counted as silent, and it unmuted all its links, which delayed the commits further | Its feed is the source of its last ledger, and is silent after two failure timeouts |
| Every peer dialled for the archive and for chunks, and each hop of a forwarded request dialled again: 180 handshakes in 10 s, where 53 fit. All timed out, and the links with them | After a slow handshake across a thin link, a peer's requests dial only its neighbours, for one such time per peer of the site and at most 30 s. Other requests go through the overlay or fail |
| Without a stated rate, 6 gateways dialled 3 links each | The gateways of a thin site share 6 |

| longest lag after the outage | before | with one ledger fetch | and the backoff |
| --- | --- | --- | --- |
| 13 peers | 80 s | 25 to 70 s, 3 runs | 25 to 35 s, 3 runs |
| 20 peers | Not run | Over 90 s | 30 to 57 s, 3 runs |

**Not kept.** Counting the rounds of an outage as a lag at once, to stop the archive's fetches sooner, gave 36 and 45 s for 20 peers, which is within the spread of the runs without it.

**What remains.** The archive's periodic checks reach a site of 20 in bursts, which take a third of its link for 30 s.

**Cost.** A lagging thin site notices a silent feed after 13 s instead of 3, and can be one more round behind with its ledger. An archive request across a congested thin link can fail for up to 30 s, and is repeated.

**Test.** `test_large_site_on_the_thinnest_link_returns_into_back_to_back_rounds`.

## Three weaknesses that the new timing exposed

- A peer waited for a record from another site, behind 40 handshakes, long after its neighbours had the commit. It ignored the next round's heartbeats meanwhile, and counted as isolated.
  A reply that is a heartbeat late is now abandoned once the site has a later ledger. `test_site_on_a_slow_link_catches_up_after_an_outage` shows it.
  A first version ran the fetch in a new task, by whose start its link could be gone, and the peer crashed (random seed 77003). `test_record_fetch.py` covers that.
- A fast box that lacked the last rounds could coordinate for a [slow majority](slow-majority.md), whose rounds then did not wait for their export. It now leaves the turn to that site; a later rank was not enough.
  `test_slow_majority_keeps_committing_while_its_neighbours_can_store_no_round` shows it.
- After 2 s, a request whose handshake was merely slow went through other peers, and each of them dialled the same target. It now waits for a first dial whose TCP connection is open. The first of these tests shows it with 64 peers, by a margin of one second; a request to a frozen peer takes its detour 3 s later.
