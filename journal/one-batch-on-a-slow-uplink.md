# A slow site sent an update twice, or left its uplink idle

## Problem
The faster failover and timed training turned six passing tests of slow sites into expected failures. All had one theme: a slow uplink should carry
exactly one batch at a time, and carry it all the time. Figures are simulated, one run per seed, unless marked.

## Changes, each by itself

| change | before | after |
| --- | --- | --- |
| A box keeps its replica in the site when a plan excludes that peer as a hub. Only missed pings end it | Real processes, `very-slow-site` at 128 kbit/s: over 420 s in 2 of 8 runs | 12 of 12 runs pass |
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
- **Training as early as possible** (not built). Each update would wait a whole upload behind the previous one, which doubles its age.
- **One root for many rounds** (not built). Its pacer would order the whole site's batches. But in a site of up to 9, that box would write every second copy.

## A refused recovery
The first change moved the timing of `test_mistaken_recovery_of_a_cut_off_minority_is_undone_without_loss`, and `recover` refused. That was a bug of its own, with no loss.
A survivor's dial counts as a link until the denial arrives. At both surveys, 19 s apart, some survivor was dialling a peer of the history that the command abandons.
The check of unanswered peers exempted those peers, and the check of links did not. Now both do.
