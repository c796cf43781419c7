# Uploads that never finished

## Problem
A simulated site on 0.2 Mbit/s needs 640 s for one upload. Its updates were still missing after 1,400 s, with partial copies on four peers.
On real processes (`very-slow-site.toml`, 0.15 Mbit/s, 107 s per upload) they were missing after 600 s.

## Causes
A log of every request showed a chain, and each later cause appeared only once the earlier one was fixed.

| cause | fix |
| --- | --- |
| A request timed out from the last whole frame. Nothing passes a block in transit, so neither end saw a keepalive, and each timeout discarded the block | A connection reports whether a large frame advances, from `TCP_INFO`. That renews the request, idle and black-hole timeouts, for every kind of transfer |
| An owner left a relay that had confirmed no block for 13 s, and sent its own copy over the same uplink. Four transfers then made each request take 130 s | Bytes in transit count as the relay's progress |
| After an outage a copy started again on another hub, since the hubs had rotated | It returns to the peer that has most of it. This replaced a retry of one long request |
| A hub deletes a shard after 11 minutes without an offer. While a lost shard was sent again, the other expired | The sender repeats its offers |

The first cause also broke the read of an old model on a slow downlink. A repair already survived it, and the download of a round has a longer timeout.
Ledger and record requests use overlay links, which had [a timeout of their own](independent-test-of-copies-and-disks.md#a-ledger-page-closed-its-link).

## What the timeouts had been doing
Three behaviours relied on them, and the existing scenarios found each.

- A timeout marked a hub with a slow downlink as overdue. A chunk that outlasts the progress window now does.
- A small request behind a download timed out and moved to a new connection. It still does, since the download's progress is not counted for it.
- Senders of other sites left a slow holder because it showed no progress. Bytes in transit therefore count only for a site's own batch.
  Wrong guess: hiding the progress once the holder knows that its uplink is slow. It knows that 10 s too late.

## Results
| run | before | after |
| --- | --- | --- |
| The simulated case above | Missing after 1,400 s | 830 s, with the first two fixes |
| Real, 0.15 Mbit/s | Missing after 600 s (1 run) | 156 to 166 s (3 runs) |
| Real, 0.1 Mbit/s, 160 s per upload | Missing after 600 s (1 run) | 307 and 312 s. The site lags by over 60 s meanwhile |
| 14 simulated fleets that I had not tuned to: 0.05 to 1 Mbit/s, 8 to 256 chunks, heartbeats of 0.5 to 4 s | | 13 included the updates after 1.35 to 13 times one upload, with a median of 2.1. One broke P5 |

The high factors are sites that were hubs when they slowed down, and so also serve the model and relay the updates of others.

## Left open at first
Both were [fixed later](independent-test-of-copies-and-disks.md).

- At 0.1 Mbit/s with a 1 s heartbeat, the queue of 3.7 s outlasts each handshake. A peer made 2,700 dials in 400 s, and its upload hardly advanced.
  One request in flight and a smallest window of 16 KiB took 272 s instead of 307 s at the default heartbeat. That was not kept, since a frozen hub would then block the other shards.
- The P5 failure: the two peers of the slow site take the higher ballots in turn. With that configuration it happened in 2 of 4 seeds of 0.3.0, and in 4 of 4 now. I did not find the cause.
