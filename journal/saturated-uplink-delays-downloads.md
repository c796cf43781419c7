# A site with a saturated uplink lags although its downlink is fast

- **Found by** an independent check of a client record on real processes. A site of 6 boxes has an uplink of 256 kbit/s, a 400 KB model and 2 s rounds, and each box submits an update for every round.
  With no fault, its boxes lacked a committed round for 64 to 99 s, which breaks promise P4.
  With the default timing, 3 boxes and a 16 MB model, the site still lacked round 1 after 110 s, when the run ended.
- **Likely cause**, from the code. Each peer paces its own uploads, and the batches of different base rounds leave through different relays. Together they fill the uplink's queue, where the requests for chunks wait too.
- **Open.** Two small changes each had one run of 200 s. With every upload request waiting up to a failure timeout for the peer's download, the longest lag was 79 s. With a minimum window of 8 KiB it was 83 s.
  A third suspended the uploads for the whole download whenever their requests took over 2 s. In one run each, the lag was 28 s with the default timing and 66 s with 2 s rounds.
  It was rejected: `slow-site-stated-rate-too-high` uploaded too few batches, and a site that always downloads could upload nothing until its updates expire. A bounded pause is untested.
  A window that the site shares needs a new message.
- **Test.** `test_site_with_a_saturated_uplink_and_a_fast_downlink_catches_up_in_time` is expected to fail. The simulator needs 128 kbit/s to show the lag, and no test covers the default timing.

## Control traffic fills the uplink
A count of the simulated site's frames contradicts the likely cause above, at least for 2 s rounds. Only one upload ran at a time, and it got 4 requests through in 160 s.
Of the link's 16 KB/s, caches, heartbeats and adverts took 10, on about 35 links. The throttle delays only what other sites send, bounds each link and not the site, and starts after
four changes of the ledger. In the compact precision it never started, since the requests for the ledger timed out. The simulator shares a link per connection and has no limit on its queue, which is harsh on uploads.

Simulated, 240 s, seed 0 unless stated. Each row adds to the one above. Cells are the longest lag, and the site's included updates.

| change | exact | compact |
| --- | --- | --- |
| None | Over 60 s, 0 | Over 60 s, 0 |
| A lagging peer throttles both directions, and polls one link at a time | 46 s, 0 | Over 60 s, 0 |
| Announced rounds count as lag | 20.5 s, 0 | Over 60 s, 6 |
| The throttle lasts 30 s beyond the lag; seeds 0 and 1 | 16.5 and 28 s, 6 and 6 | 12 and 28.5 s, 83 and 77 |

**Not merged.** A peer that lagged once would answer heartbeats late for 30 s, and the effect of that on slow disks and overloaded fleets is unmeasured. The 12 peers on 400 kbit/s of the other test missed P4 with the first two changes,
and in the exact precision also with a permanent throttle. Rounds of the default period were not run. `experiments/polled_links.patch` in c853500a has the first two changes, for c054c603. [Another design](thin-sites.md) has replaced it. The runs also made `ModelDisseminator.is_lagging` use the throttle's count.

## Gateways in proportion to the rate
A priority for control traffic cannot help where control traffic itself fills the link. That traffic is per link, and the links are per gateway: in rounds of 2 s, each gateway received up to 16 KB/s and sent 2.
A site now has one gateway per 200 kbit/s of its slower stated direction, from 2 to 6. Sites from 1.2 Mbit/s are unchanged. Simulated, seed 0 unless stated; the longest lag, and the site's included updates:

| case | 6 gateways | 2 gateways |
| --- | --- | --- |
| 6 peers, uplink of 128 kbit/s, exact | Over 60 s, 0 | 9 s, 12. Seed 1: 27.5 s, 0 |
| The same, compact | Over 60 s, 0 | 30 s, 23 |
| 12 peers on 400 kbit/s, 20 s per model, compact | A [livelock](catch-up-by-deltas.md#a-loop-while-the-path-was-pending), 0 | 23 s, 261 |
| The same, exact | Over 60 s, 0 | Over 60 s, 12 |

It needs no state, and unlike the polled links it delays no vote. **Cost:** if both gateways stop, the site waits for its isolation timeout before other peers dial.
The simulator showed that cost by mistake: it divides the stated rates by the model's scale, which left fast sites 2 gateways, and a box that returned alone took 49 to 59 s instead of 27 with a heartbeat of 8 s. It now scales the constant too.

**Open.** A site without a stated rate keeps 6 gateways, and that case of the test is expected to fail. Even with 2, the uplink of 128 kbit/s stays full, and carries few updates.
The simulated links have no queues, and the runs on real processes were not repeated. That with 3 boxes and the default timing probably has the other cause, a queue of uploads.
