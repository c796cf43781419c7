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
