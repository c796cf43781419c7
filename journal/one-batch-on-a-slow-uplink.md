# A slow site sent an update twice, or left its uplink idle

## Problem
The faster failover and timed training turned six passing tests of slow sites into expected failures. All had one theme: a slow uplink should carry
exactly one batch at a time, and carry it all the time. Figures are simulated, one run per seed, unless marked.

## Changes, each by itself

| change | before | after |
| --- | --- | --- |
| A box keeps its replica in the site when a plan excludes that peer as a hub. Only missed pings end it | Real processes, `very-slow-site` at 128 kbit/s: over 420 s in 2 of 8 runs | 12 of 12 runs pass: 10 with this change alone, and 2 with an early form of the next two |
| The same | `compact/coordinator-uplink-1.5-mbit-in-mid-spread`: no commit in 150 s, since the round waited for the site's further copies | 14.8 s |
| A root merges waiting inputs into an upload that has missed its round | An uplink at 2% with outages: not included after 14 periods of 70 s | 9, 14 or more, 10 and 9 periods on seeds 0 to 3 |
| Where an upload outlasts the period and the collect timeout, trainings start one measured upload apart | 8 or 9 batches in 450 s, of 10.7 that the link can carry, by whether an upload just missed a close | 10, on three rows |
| The retry of a second copy waits a quarter of a heartbeat once every replica has failed | 100 offers per heartbeat | 4, by the code |

## When to merge
Let the upload have `n` updates and the remaining share `r`, and let `m` updates wait. In uploads, finishing costs their owners `n r + m (r + 1)`, and
one new batch costs `n + m`. So the root starts again if `r (n + m) > n`. It does so only after a commit, since until then the first batch may still make its round.

## What failed
- **Training when the upload ends.** On a fast link, a box that was one round late then stayed late, and rounds of 8 peers had 9 updates. Limited to long uploads it gave 9 batches, but had two faults.
  The next batch shared the uplink with one that was resent for clipping, which then missed 960 s. And the boxes of a site hear of the end up to 2 s apart. If a round commits in between,
  they train on different base rounds, and send separate batches from then on. They all know the duration of an earlier upload, and started together.
- **A root that waits until its own older updates are settled.** It fixed the clipping. But the round waited for the site's new update while the site waited for the commit: 16 s of idle link.
- **Trusting any long measurement.** A hub's first upload measured 31 s on a fast link. When that link collapsed, the next batch started 31 s later and shared it, and `test_upload_resumes_after_each_outage` failed. The measured upload must now have missed a round.
- **Deleting the check of a congested relay's offers** (18 lines), since pings find that relay too. 11 of 12 seeds were as fast, and one ran into [the slow importer](slow-importer.md). Kept.
- **Training as early as possible** (not built). Each update would wait a whole upload behind the previous one, which doubles its age.
- **One root for many rounds** (not built). Its pacer would order the whole site's batches. But in a site of up to 9, that box would write every second copy.

## A refused recovery
The first change moved the timing of `test_mistaken_recovery_of_a_cut_off_minority_is_undone_without_loss`, and `recover` refused. That was a bug of its own, with no loss.
A survivor's dial counts as a link until the denial arrives. At both surveys, 19 s apart, some survivor was dialling a peer of the history that the command abandons.
The check of unanswered peers exempted those peers, and the check of links did not. Now both do.

## Which deadline rows end with the compact precision
The same links and limits, with the precision as the only change. One run each.

| row | exact | compact |
| --- | --- | --- |
| Links at 100%, 70% and 50% of the needed rate: throughput, for a limit of 0.8 | 0.8, 0.67 and 0.69 | 1.0, 1.4 and 2.0. The first two are now required |
| Client loops at 100% of the needed rate | Under 0.8 | 1.02, now required |
| Hubs that receive only heartbeats | 2 late updates | None, but the round times are the same, so that is probably the draw |
| `dissemination_outages`, real processes | Over 60 s in some runs | Passes. The longest inclusion took 9.3 s |
| `slow_upload_outages`, real processes | Over 60 s in some runs | 6.1 s. The scenario ends with an error, since no upload misses a round, so it cannot be required |
| Both tests of control traffic in `test_slow_site.py` | Miss P4 | [Miss P4](saturated-uplink-delays-downloads.md#control-traffic-fills-the-uplink) |

The rows about restarts, handshakes and the only path move no model bytes, and were not run.

## A returning site used its uplink three times
`compact/F3-two-sites-lose-power` left two updates pending on 1 of 6 seeds. I had blamed rounds that do not wait for a returning site. A trace of the offers showed a race: one box offered its update 35 ms after the power returned,
before its neighbour listened. So it copied the whole update to another site, and each box uploaded a batch of its own. The site's updates took 22 s to leave it.
A peer without a link in its site now sends no vector for half a heartbeat after its start, as a catch-up already waits. Boxes that boot further apart still bypass each other.

## An outage counted as a measurement
The time of an upload that had waited for the end of a partition became the estimate of the uplink, and so the timeout of the next upload. An upload with a failed request no longer measures anything.
