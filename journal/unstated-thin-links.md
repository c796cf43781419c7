# A thin link is measured

**Found by** independent tests, and left open by [the limit on handshakes](handshakes-on-a-thin-link.md), which needed a stated rate. A missing rate gets a warning of `init`, but a wrong one and a link that fades get none.
All figures are simulated, with 160 bytes of overhead per frame and 3,000 each way per handshake.

**Cause.** The other sites sent a site on 128 kbit/s four times what its link carries: heartbeats, caches and adverts on 19 links. The only sign that a site could measure was a lag of 4 commits,
and the commits waited in the same queues. It came after 30 s, when a megabyte of outdated messages was queued. The site also kept the importers' delays and the pacer's window of 1,000 Mbit/s, and its peers became hubs.

**Fix.** `overlay/congestion.py`.

- Each notification carries its send time in the unused request id. The receiver subtracts the smallest delay that the link has had, and so knows the time in queues without a message or a common clock.
- A link is congested once every message for 2 s has queued for over 2 s. Both ends know that, so a thin uplink shows too.
- A peer with congested links to most of its neighbouring sites, and no queue on its LAN, tells the fleet that its site is thin for 10 minutes. Every rule for a stated thin rate then applies: `has_thin_link` is the one definition.
- Its downloads assume the lowest rate that P4 covers, and its peers leave the election. So does a single box whose own links are congested, as behind a port of 50 kbit/s.
- A thin link whose queue exceeds the failure timeout is reset, which discards the outdated messages.
- Handshakes alone can fill the link before any overlay link exists. After three of them have stalled with one site although TCP connected, the [backoff of dials](thin-site-returns.md) applies there too.

| longest lag, from the first commit on | 4 peers, rounds of 2 s |
| --- | --- |
| Before | Over 103 s |
| The measurement and the rules for stated rates | 86 s |
| And the assumed rate, one ledger fetch per site, and fewer links | 57 s |
| And the reset of queued links | 37 to 43 s, 4 seeds |
| All changes | 33 s |

With 13 of 27 peers, one seed never committed round 1 in 660 s, since 100 dials in 10 s all timed out. It now starts. With 9 and 13 peers, the lag after an outage was 54 and 53 s in the last runs, so little margin is left there.

**Real processes,** one run each of `testbed/scenarios/faded-link.toml`: before, the site lacked a round for 62 s, which fails the check of P4. Now it passes. The site reported its link after 6 s, and had a new round after 20 s.

**What failed.** Probing the port after the third timeout, to tell a full link from a cut one, exceeded the scan's limit of probes. The transport now notes when TCP connects.
Blocking all link dials during the backoff did not cover the scan's own. Treating the site as thin for the whole fleet after stalled handshakes was not built: three frozen boxes look the same.

**Not replaced.** The trigger of 4 commits still throttles a site whose link carries its control traffic but not its models. `_monitor_uplink`, the pacer's halving and a download's slow sources judge bulk transfers, of which this meter sees nothing.

**Cost.** About 4 bytes per notification, and two new messages, so the wire version changes. A site stays thin for 10 minutes after its link has recovered. One that is still thin is then measured again, and lags as at first.

**Tests.** `tests/simulation/test_thin_links.py` and `tests/unit/core/test_queue_meter.py`.
