# A relay noticed its slow uplink only after it had become a hub

All figures are simulated.

- **Found by** `slow-links/relay-port-slow-after-acknowledgement`, in which a relay's port falls from 1 Gbit/s to 200 kbit/s. Seed 0 took 42.2 s for a limit of 40 s.
  It took 39.6 s in 0.3.0, where the slow peer also became a hub, one round later. So this was an old defect that the seed had narrowly passed.
- **Causes.**
  - The [check of the uplink](hub-with-a-slow-uplink.md) was due after 4 s, but ran only when a request was confirmed. The four requests in flight had been sized for the fast link, and the first took 27.6 s.
  - One of its two probes went to the receiver, on the connection of those requests, and waited behind them for up to 33 s.
  - The check waited for both responses, although a probe is known to be too slow after about a second.
- **Fix.** An overdue request starts the check too, and counts as sent for the rate. A probe goes to an idle peer of the target's site, if it has one. It counts as slow once its time has passed.

| version | seed 0 | seeds 0 to 11 that pass |
| --- | --- | --- |
| before | 42.2 s | 7 |
| with the check of an overdue request | 40.4 s | none of the 5 failing ones |
| also without the wait for a late response | 40.5 s | 7 |
| also with probes to idle peers | 19.6 s | 11 |

- **Wrong guess.** That the probe's payload was waiting. The empty request before it, which opens the connection, already waited behind the upload.
- **Cost.** A probe whose payload is dropped now counts as slow, if its target has just answered an empty request. A peer reports itself only if that happens at two sites.
- **Still open.** Seed 11 takes 52 s. A receiver that is alone in its site is still probed behind the upload.
- **Tests.** That row, on seeds 0, 1, 2, 3 and 5.

## `capacity/sweep-70-percent` on seed 7 is no regression
The workload's generator and its mean counts are those of 0.3.0. All trainers share the generator and draw in the order of events.
The first updates are now submitted about 0.1 s later and in another order, so the counts differ from round 1 on. Replaying each version's counts in the other gives these throughput shares, for a limit of 0.8:

| counts | 0.3.0 | now |
| --- | --- | --- |
| drawn in 0.3.0 | 0.820 | 0.822 |
| drawn now | 0.717 | 0.788 |

`test_sweep_meets_its_limit_with_recorded_sample_counts` requires the original counts. The run with the new counts stays an expected failure:
a count above the cap needs [an upload of its own](independent-test-of-copies-and-disks.md). A generator for each trainer would make the counts independent of timing, but would change the workload of every seed.
