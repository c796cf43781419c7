# A site with a slow uplink stayed a hub

- **Found by** the promise check's `slow_upload_outages` (inclusions of 92 and 142 s) and `slow_link_large_model`, and by an independent test with 16 MB on 280 kbit/s.
- **Causes.**
  - A peer measured its uplink only after an upload to two other sites. A site with one of the two hubs, and a lone box, send to one. So the site was elected again.
  - Nothing replaced a hub for its uplink before the close. Short rounds ended before the progress rule applied, and the uploads went on filling the former hub.
  - After one probe to a peer that drops large packets, a sender did not probe for 100 s, and so could not leave a stalled hub.
- **Fix.** A slow transfer sends probes to its receiver and to a third site. If both are as slow, the peer withdraws from the elections, and names itself in `slow_holders`.
  The coordinator excludes that site if it has a hub of this round or the last. A probe that times out is charged only its bytes, and the next goes to another peer.
- **What failed.** Probing after the transfer came too late. With a single probe, a fast peer that had chosen the slow site as the target reported itself.
- **Result.** Simulated, with a lone hub at 1 Mbit/s: the longest commit gap fell from 85 to 17 s. On real processes, one run of each scenario had inclusions of at most 51 and 43 s.
- **Cost.** The probes take 2 s of a slow uplink, at most every 20 s. If all uplinks slow down together, one hub can be replaced in vain. A pause can make a fast site look slow.
- **Not enough.** On real processes, the upload of 16 MB at 280 kbit/s alone outlasts the latest close, so the update expires in a round of 538 s.
  A second run of `slow_upload_outages` replaced the hub too, but the slow site's backlog delayed one of its own updates for 64 s, and two requests got 503.
  A third had 80 s. Three simulated seeds do not show that.
  The reported gap of 14 minutes was not reproduced, nor was one of 650 s at 130 kbit/s.
- **Tests.** `tests/simulation/test_slow_hubs.py`, `test_hub_that_reports_its_uplink_as_slow_is_replaced_if_others_are_faster`.

## What fits into P5

A round must commit within 600 s, and an update in its last round must be in it. 16 MB at 200 kbit/s need 640 s, so no close time satisfies both.
The round keeps P5, and the update is reported as expired. On real processes, with one run each, the uplink of a hub's site fell from 10 Mbit/s:

| model | uplink | payload alone | sent on the uplink | commit gap | updates |
| --- | --- | --- | --- | --- | --- |
| 4 MB | 200 kbit/s | 160 s | 5.3 MB | 216 s | included |
| 4 MB | 140 kbit/s | 229 s | 5.8 MB | 332 s | included |
| 8 MB | 200 kbit/s | 320 s | 10.4 MB | 417 s | included |
| 16 MB | 330 kbit/s | 388 s | 19.7 MB | 482 s | included |
| 16 MB | 280 kbit/s | 457 s | 18.9 MB | 545 s | expired |

The uplink was saturated in each run. With headers and control traffic, the last upload needs at least 563 s. Waiting for it would use the time
that P5 reserves for the loss of a hub, so the latest close stays.

The simulated case at 280 kbit/s fails for another reason: `scale_flow_control` uses blocks of 128 KiB, four times the real size. Two of them occupy the uplink
for longer than a request timeout, so reports of progress and probes time out. 4 of 38 seeds failed with those blocks, and 0 of 19 with the real size,
which `test_slow_uplink_of_a_hub_delivers_its_update_with_the_real_block_size` requires.

**Tried and dropped.** Longer timeouts for those reports and probes: 5 of 40 seeds failed.
