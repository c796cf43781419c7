# Rounds under faults, and the coordinator's cost

## Problem
[4,000 real peers](round-of-4000-peers.md) missed the targets for a frozen hub, for a coordinator killed before its plan, for F2 and the returns, and for the coordinator's CPU.
Each cause was reproduced in the simulator first. A throwaway wrapper logged the awaited peers whenever their count changed, and that log found half of the causes below.

## Failover
Simulated, one seed: 576 peers in all 300 sites, 20 hubs and 1 MB. A round takes 2.4 s, but round 3, which gets the fault, takes 4.0 to 4.3 s without it.

```sh
python -m benchmarks.failover --peers 4000 --max-site-size 2 --model-bytes 1e6 --training-time 0.3 --fault F2 --share 0.02 --share 0.4
```

Each cell has the fault at 2% and at 40% of its round.

| seconds | `466b6c6f` | `b56f4662` |
| --- | --- | --- |
| delay by a frozen hub | 1.1; 0.6 | -0.4; 0.6 |
| delay by a killed coordinator | 5.5; 0.5 | -0.2; -0.2 |
| F2: its round | 16.0; 11.8 | 5.7; 6.2 |
| the next one; the worst of two after the heal | 2.7, 7.7; 2.7, 4.7 | 4.8, 3.5; 3.3, 3.0 |
| F3: its round | 8.6; 10.7 | 4.5; 5.1 |
| the next one; the worst of two after the return | 3.9, 4.0; 3.9, 3.2 | 4.8, 3.4; 3.0, 2.7 |

The round after the fault's own did not gain. In the F3 case that was traced, three sites got the delta 3 to 4.5 s after the commit, and they were over 1% of the live peers.

Other work landed between those commits. The gains below are read from the timelines of single runs, so they belong to one change each.

| cause | change | by itself |
| --- | --- | --- |
| The hubs pinged only a coordinator with a quorum | They ping any coordinator, while they have recently heard a quorum | The 5.5 s in the table |
| A successor's timeout ends first, so its first heartbeat reached 5 of 131 peers. The others still followed the lost coordinator, and dropped it | A follower handles such a heartbeat again when its own timeout ends, if that is within half a heartbeat | 0.75 s, and up to a heartbeat if no ping starts a flood |
| The next round's hubs are elected before the failure. After F2, the ninth rank was the first to stand | Hubs that the latest record lists as lost rank last | 4.5 s in that round |
| A successor made a plan, pinged the hubs, checked their liveness, and made another | It starts with the check, and its first plan waits for the verdict | 1.25 to 0.5 s from the ballot to the final plan |
| A new plan gave the senders 5 s and more, whoever was missing | The rule for stragglers restarts with the plan, and ends that wait | 6.5 to 2.0 s from that plan to the close, with the shrinking slack below |
| One to five peers, which had lost their source or their second copy, held a round for 1.5 to 2.5 s | The last 1% get a quarter of the time that the others needed, plus the tolerance | The worst round after F3's return: 5.2 to 3.4 s, together with the fix of the avoided relay |
| A round waited for peers that returned within 6.5 s of its opening | For the tolerance only, if that is shorter. A peer that is still catching up then is not awaited | 13.6 s to under 6 s in `test_round_delays.py` |
| A cut-off coordinator marked 10 live hubs as slow. After the heal, old reports made the next coordinator step down | A report counts only from a peer that the last record lists as live, and while a quorum has answered the latest check | Not timed alone |
| A lone box copied its update again to a neighbour that was lost too | It avoids those that the plan excludes | Such a box had needed 6 s. Not timed alone |
| A hub that froze during the coordinator's first dial started no check | The next coordinator and its hubs dial each other during Accept | Not reproduced: simulated handshakes have no queue |

Real processes: `failover-large-plan.toml` with 60 peers in 30 sites and 100,000 floats, three alternated runs at a load average of 72 to 87 on 32 cores. Before and after differ only in the changes
of the failover and the pings, and the reduction during the check. Both lack the rule for the last 1%, which needs 100 peers. Every run passed the checker.

| seconds | before | after |
| --- | --- | --- |
| median round | 2.2, 1.4, 1.1 | 1.4, 1.3, 1.2 |
| with a frozen coordinator | 3.4, 3.2, 1.7 | 2.4, 2.3, 2.0 |
| F2; the worst of the next five | 10.4, 5.6, 4.4; 2.3, 2.9, 3.8 | 3.9, 3.6, 3.6; 1.6, 1.4, 2.2 |
| the worst from F3 on | 3.1, 1.7, 3.1 | 2.2, 1.7, 2.0 |
| the coordinator's CPU | 0.24, 0.21, 0.20 | 0.19, 0.18, 0.17 |
| live hubs replaced | 2, 0, 0 | 0, 0, 0 |

21 seeds of random faults passed with 2 hubs counting as a large plan. No rule of voting changed. The models in `spec/` let any peer start a ballot at any time, and lose or delay any message.

## Rounds without a fault
- **A relay that learned of a commit first was avoided.** It refused the sender's repeated offer as settled, which counted as a failure for a heartbeat. The sender's next update then
  took another route, and one round in four took 3.6 s instead of 2.4. The sender now waits for that commit. Real commits spread more slowly, so this may be part of the real tail.
- **A relay waited a heartbeat for an update that had bypassed it,** since the sender reported it as in transit. One suspicion of a relay made a simulated round take 4.1 s, with a second batch.
  It now takes 2.1 s, against 1.5 s without the suspicion. 4,000 real peers had stalls with that signature in 6 of 9 rounds. I did not see their logs.
- **The hubs of a large plan reduce during the cross-check,** which a peer of the coordinator's site now runs. Reduce fell from 0.26 to 0.08 s, without CPU time. The confirmed request joins
  the running computation, so the state machine is unchanged. A hub reports a mismatch as its own fault only for a confirmed request.
- **Updates are synced during Prepare** in a large plan. Not timed: the simulator's Prepare takes 0.09 s.

## The coordinator's cost
Simulated: 300 one-peer sites, 20 hubs, one round at a 60 s period. Its messages fell from 6,297 to 3,777, and its function calls from 1.44 to 0.80 million.

| change | by itself |
| --- | --- |
| A merged response with over 64 entries has one bitmap for each combination of flags | 5 responses of 10,000 peers: 193 to 27 ms (`experiments.round_costs`, now in 150 messages instead of 1,000) |
| A peer that is pinged sends no pings back | 2,730 to 1,426 messages |
| The coordinator of a large plan takes no second copies of lone boxes | About 1,400 messages with 300 lone boxes. The reference fleet has 24 |
| Over 10 s before the opening, responses share one step of the state machine | 1,081 to 517 steps |
| The link estimates are cached for each list of hubs | 5% of the profile |
| The last hop merges responses for 4 ms per 1,000 peers | Not measured: it has no effect below 1,000 peers |
| Interior peers get the next election once it has settled | 52 to 42 caches per peer and round, at 250 peers. Gateways still send 9 on each link |

**The coordinator's CPU is still partly linear:** 0.55 s at 10,000 peers, for admitting the batches, the limits, the weights and the record. No function has over a fifth of it.
Only a split of the limits over the hubs would change that, and they need fleet-wide medians. Each peer also receives the record, which has 421 KB at 10,000 peers.

## What failed, or was left
- **A slack that shrinks with the missing share** replaced the 5 s for a retry at first. A relay needs up to 3 s after the flush to give up on a hung trainer, so it had to stay whole
  while any peer trained. The last peers after a fault look like trainers, since their flags are late. The rule for the last 1% replaced it.
- **The rule for stragglers as the end of every wait** deferred a second batch of a 24-peer fleet by a third of a second, in `H2-fastest-sites-cut-others-slow`. Only the last 1% now lose the extension for busy links.
- **One step of the backoff per stall.** I guessed that a stalled coordinator and its hubs suspect each other, which would count twice. A test passed without the change, so it was dropped.
  The backoff's rule is unchanged, and only real machines can show whether the early dials lower it.
- **A union of a constrained integer and a fixed tuple** crashed the garbage collector with msgspec. The bitmap entry is a struct for that reason.
- **The reads of symbols after a heal** still go to the five replicas of each missed round, so they grow with the returning peers. They are paced, and no round waits for them.
- **A returning site still sends two batches,** since two base rounds have two coefficients. **The two live hubs that were replaced** long before a timed round were not reproduced.
- **`commit-gap/coordinator-loses-power-2-times` fails on seed 9** since `13624bdf` shifted its timing. The second coordinator is now the first to store the model, so it loses power before its shard has spread.
  P5 then leaves 28 s, and the two hubs need about 32 s (estimated) for the resent shards and the lone boxes' new batches. All uploads share those links, so 2 to 7 of 14 updates arrive, where the row requires 8.
  The others are in the next round. Uploading the batches in turn would finish more of them. Not tried.
