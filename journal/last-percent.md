# A round closes without its last percent

## Problem
[Among 4,000 peers](release-on-4000-peers.md#what-holds-the-system-back-most), 90% of the batches were at the hubs after 8.3 s, and the round closed after 15.7 s.
The last 1% got a quarter of the elapsed time again, one late box held up its whole site, and slow sites uploaded twice.

## The rules
1. **Break-even.** Closing delays `k` missing updates by a round of `R` seconds, and waiting delays the `n` that have arrived. So once `k` is at most 1% of the live peers, the round waits `R k / n`.
   The close is the earliest such time, so an arrival only advances it. For 1% that is 0.1 s back to back, and 3 s at the default period.
   It never comes within the tolerance, nor before the stated rate of a missing site lets its batch arrive, or the slow links would be the last 1% of every round.
2. **A peer that has just been one round late gets the elapsed time again.** The coordinator reads that from the previous record and the accepted batches, so it needs no state. The 95% rule still bounds the wait.
3. **Stale updates get the break-even wait, however many they are.** After a restart of 32% of 1,000 real peers, a round had the others' batches after 8.7 s, and waited until 17.9 s for stale ones.
   The rule gives 12.5 s for those times. That is a calculation, not a measurement.
4. **A site whose batch needs at most a heartbeat flushes early,** once 95% of the fleet and half of a relay's senders have handed in. The coordinator announces that at once.
   The late updates follow in further batches, and do not wait for each other. The coordinator then misses single boxes, not sites.

All four need 100 peers. A smaller fleet waits for its slowest link, as before.

## Why a slow site uploaded twice
- An owner called its update "in transit" for 2.2 s after the acknowledgement, and the root waited a fixed 0.85 s per level. A slower relay lost its whole subtree to a second batch.
  The root now asks that relay whether it holds the update, and the delay per level is gone.
- A box counted as training until its update was encoded, which takes 4 s on a slow machine with 4 boxes per core. The flush dropped it. It is now in transit from the hand-in on.
- [A site's own flush](hand-in-timing.md#the-flush-of-a-slow-site) cut off ordinary trainers.

`tests/simulation/test_last_batches.py` has the first two, and rules 1, 2 and 4. Each case fails on the earlier code.

## Each rule's gain, in a model
`experiments/close_model.py back-to-back`: `sites-4000` on VMs of 32 boxes, 8% of them 1.5 to 3 times slower, 8 runs of 12 rounds. I fitted the phase times to the measured close of 15.7 s.
It has 90% of the batches at 9.9 s, where 8.3 s were measured, and has neither streaming nor double uploads of the first kind.

| rules, each added to those above | median close, s | mean | in their first round | updates per box and round of the worst site |
| --- | --- | --- | --- | --- |
| before | 15.7 | 15.5 | 99.97% | 0.94 |
| break-even | 13.4 | 13.7 | 99.40% | 0.59 |
| early flush | 13.4 | 13.1 | 99.21% | 0.56 |
| **a late peer is awaited** | 14.1 | 14.3 | 99.50% | 0.72 |

**Fairness costs half of the gain.** A machine that is always slow is left out, sits out the round that includes its update, and is awaited in the third.
Every update is included, but without a period such a site trains in only two of three rounds. With a period, nobody sits out.

## Real processes
102 peers in 9 sites on 10 cores of a loaded machine, 3M floats in `compact`, back to back. One box of a site of 20 runs a tenth of the time. The commits before and after rules 1, 2 and 4 ran alternately, and all runs passed the checker.

| | before | after |
| --- | --- | --- |
| median round, s | 6.7, 5.2, 5.1 | 4.2, 4.9, 5.1 |
| in their first round | 96.4%, 100%, 100% | 99.3%, 98.0%, 99.1% |
| the same for the starved box's site | 82%, 100%, 100% | 96%, 90%, 95% |

The gain is within the noise. Round 6 took 9 to 11.5 s in all six runs, and in one run the 95% rule then closed it without 9 boxes of that site. I infer that the starved box was their relay.
On 1,000 peers on separate machines, with the other changes of this release, 99.63% of the updates were in their first round.

The main benchmark of 24 peers in `compact` has no measurable change. On the same loaded machine, its median round took 8.3, 9.5 and 9.0 s before, and 9.1, 10.0 and 8.5 s after.
Simulated, three seeds took 6.9, 6.8 and 7.0 s before, and 7.0, 7.0 and 6.9 s after. Its rounds wait for the sites on 10 Mbit/s, whose upload takes 4.2 s or more, and no rule may leave those out.

## What failed, and what is open
| option | result |
| --- | --- |
| One timer for the early flush of all levels | The root left just as the relay below it did, and that subtree's batch then waited again: 11.9 s instead of 10.8 s among 100 simulated peers. The root now waits longer for a relay than for an owner |
| An early flush whatever has arrived | Not built. It would split the sites of a slow machine, and each part costs that machine an encoding |
| Announcing the flush 1 or 2 s earlier, by more heartbeats | 0.1 to 0.4 s of the latency's p99 in the model. Not built |
| A slow relay's inputs take another path | **Not built.** They still wait until pings or the progress rule reject that relay. It would not help where a whole site is on one slow machine, as the last ones were |

A trainer that is always later than the flush is still a round late every time. The 95% rule does not wait for a peer that has not handed in.
