# The uplink's rate is measured by a meter

**Found by** a review. An upload's wall time became the estimate for the next one, which sets the timeouts for relays and former hubs. A flag discarded the measurement after a failed request,
but an outage that was shorter than the request's timeout still counted, and so did a second upload of the same peer.

**Fix.** `transport/link_meter.py` counts the confirmed bytes to other sites, and the time in which bytes moved. A gap without progress counts for at most half a request timeout.
It replaces that flag, so an upload with a failover now measures the link too.

| simulated: 8 s per upload, 16 s when two relays share the link | before | after |
| --- | --- | --- |
| Highest estimate after an outage of 8 s | 21.7 s | 16.2 s |
| After one of 30 s | 21.7 s | 17.2 s |

**Not replaced.** The verdict that an uplink is too slow for a hub, the pacer's halving at a timeout and a download's list of slow sources. No fleet of the sweep failed because of them.
The meter is per peer, so two relays of one site each measure half of the link.

**Tests.** `tests/unit/core/test_link_meter.py`, and `test_outage_does_not_lengthen_the_timeout_of_later_uploads`.
