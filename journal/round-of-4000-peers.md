# The new round on 4,000 real peers

## Question
The compact precision, timed training, the flush without stragglers, the pings and the lighter coordinator were tuned in the simulator and on small fleets.
32 cores cannot hold 4,000 peers, and the simulator has no CPU contention, which is what makes a ping late. On `sites-4000` with true link rates and default
timeouts: does the protocol work without false suspicions or stalls, how long is a round, what do F1 to F3 cost, and what is the next bottleneck?

Runs A and B left three more: how much of the round is the contention of 16 peers per core, whether the fixed first ping ends the backoff, and the latency once the schedule has settled.

## Runs
Separate machines: VMs of 8 cores, `main-4000.toml` in `compact`, one run each, 181 core-hours in all. Round trips were 20 to 70 ms between machines. In C and D that held between 8 and 5 groups of machines,
with 3 ms inside a group. Traffic passes through tunnels that use the same cores. A throwaway wrapper logged the phases, suspicions and message types, and py-spy sampled one to three rounds of A to C.

| run | commit | VMs, peers per core | load | checker |
| --- | --- | --- | --- | --- |
| A | `96e2fedb` | 32, 15.6 | 1 MB, back to back, 46 rounds with faults | **Failed.** I stopped each runner after its own collection. The 3 machines that were still collecting found no holders, and only they reported violations. Both faults of the coordinator missed their trigger |
| B | `9d142718` | 32, 15.6 | 20 MB, timed training, a 100 s period, 4 rounds | **Failed.** 5 acknowledged updates had missed round 4, and my `deadlines.settle` of 20 s ended before round 5 |
| C | `a0f9196d` with the change of `74dede5a` | 64, 7.8 | 1 MB, back to back, 38 rounds with faults | Passed |
| D | the same | 32, 15.6 | 20 MB, timed training, a 130 s period, 5 rounds | Passed, up to round 4 |

The cores differed by a factor of 2 to 3 between machines, and those of C were about a quarter faster than those of A. So A against C mixes density, speed and code.

## The round at 1 MB
Medians and ranges, of rounds 4 to 13 of A and 4 to 11 of C. Each had all 4,000 updates, and replaced no hub. "Before" is release 0.3.0 in the exact precision, at 15.6 peers per core.

| seconds | before | A | C |
| --- | --- | --- | --- |
| round | 8.2 (6.9 to 15.0) | 6.8 (6.3 to 7.6) | 5.3 (4.8 to 6.5) |
| prepare | 1.3 | 1.2 | 0.6 |
| collect | 4.2 | 2.7 | 2.3 (1.8 to 3.6) |
| reduce | 0.5 | 1.1 | 1.15 |
| disseminate | 1.1 | 1.0 | 0.7 |
| accept | 0.8 | 0.7 | 0.6 |
| CPU of the coordinator / a hub / the median peer | 4 to 6 | 1.1 / 1.2 / 0.16 | 1.1 / 1.0 / 0.14 |
| the coordinator's wait on the run queue | | 1.1 to 3.0 | 0.5 to 1.6 |
| machines busy, median (range); most stolen time | | 53% (42 to 71); 18% | 32% (20 to 72); 42% |

**The next bottleneck is the tail of the collection.** In C, 90% of the batches are accepted 1.6 to 1.9 s after the previous commit, and the last one after 2.4 to 4.1 s. The last 40 acknowledgements of each round
came almost all from one or two machines, mostly the one with 42% of its time stolen. A back-to-back round waits for the slowest box, since the flush leaves a straggler at least a heartbeat.

**The second is the reduction,** which has doubled, and did not gain from more cores. A hub spends 27% of its samples on its 300 terms, 16% in decoding them, and starts only after the close and the cross-check.
Decoding each batch as it arrives would take that off the critical path. Not tried.

The coordinator has no dominant function left: `LivenessTracker.add` and handshakes have up to 8% each. A gateway and a plain peer look alike: 30% in the event loop itself, and 40% in worker threads, mostly
files and encoding. A peer sends about 145 messages per round, of which 49 are the election's `Cache`, 26 heartbeats and 20 adverts.

## Faults
| seconds | A (median 6.8) | C (median 5.3) |
| --- | --- | --- |
| delay by a killed hub | 3.3 | 1.6 |
| by a frozen hub | 5.4 | 5.0 |
| by a frozen coordinator | not run | 1.3 |
| by a coordinator killed before its first plan | not run | 5.8 |
| F2, 31% cut off: its round; the worst after the heal | 17.5; 11.0 | 13.6; 13.8 |
| F3, 31% without power: its round; the worst after the restart | 23.3; 19.0 | 7.6; 12.0 |
| F3: all restarted peers hold the latest round | 26 | 17 |

- **There was no storm of suspicions, but detection is not at one second.** In A the backoff stayed at 3.2 to 6.7. The coordinator suspected several hubs in the same instant, which fits a first ping whose dial waits behind 300 handshakes.
  With `ba86a7ae` it stayed at 1.7 to 3.3 in C, with one false suspicion in 7 rounds. Round 1 alone raised it to 3.4 in A and 2.25 in C, and replaced two live hubs in each.
- **That fix has a cost.** The frozen hub of C had never answered, so its first two missed pings started no check. The senders' reports replaced it, 5.7 s after it froze.
- **No ping found the coordinator that died before its plan.** The next ballot began 6.2 s later, about `failure_timeout`.
- **A new plan overrides the rule for stragglers.** In F2 of A, the 201 batches were back within 1 s. The round then waited 5.4 s more, and closed without two lone boxes, at the time that `plan_time + resend_seconds` gives.
- **A successor finds the lost hubs late.** F3 of A and F2 of C also took the coordinator. Its successor made three plans: the inherited one, one without the old coordinator, and one without the other lost hubs.
- **A round waits for returning peers** that are live and still catching up. After F3, the sites sent 485 and 501 batches over 13 and 10 s.
- **After a heal, one peer that was no hub accepted 963 connections and sent 9,918 messages,** with 6.5 s of CPU. I inferred `ReadSymbols` from the sampled counts of the returning peers, but their
  searches for old records went to one replica too. After `82a796fd` spread those, the maximum was 4,127. The 8,161 messages of release 0.3.0 predate the symbols and came in F1's round. No round of F1 here had over 1,400.

## Timed training at 20 MB
20 MB is what the launcher's estimate of 8 copies lets 125 peers hold on a 24 GB disk. They used 3.4 copies. Periods shorter than 300 s saved machine time, and they shrink the tolerance from 12 s to 4 and 5.2 s.

| seconds | B, rounds 3 and 4 | D, rounds 3 and 4 |
| --- | --- | --- |
| update latency p50 / p99 | 33.6 / 63.0 | 19.4 / 29.4 |
| p99 from the start of training | 90 | 89 |
| in their first round | 99.91% | 99.98% |
| reduce, disseminate, accept | 3.6, 6.1, 1.0 | 2.2, 4.3, 0.8 |
| CPU of the coordinator / a hub / the median peer | 4.5 / 7.2 / 1.05 | 5.5 / 4.5 / 1.0 |
| machines busy, median | 28% | 22% |

**A wrong guess: that 100 s is enough of a period.** The longest training and a round take about 88 s, so the lateness of round 1 shrank by only 10 to 15 s per round, and B never settled. At 130 s, round 3 is on schedule.

**B also showed a bug.** 568 boxes waited 2 to 27 s to join the fleet before their first update was acknowledged, and counted that as training. In round 4, their p99 from the hand-in to the last hand-in was 59 s, against 28 s for the
others. `74dede5a` leaves that wait out. D started without such waits, so only a simulated test covers the fix.

D meets 30 s narrowly, with a quarter of the target's model and four times its peers per core. It says little about 80 MB. The coordinator's CPU grows with the period, since it sends heartbeats throughout.
Between 76 and 151 pings to relays were late per round, most of them while the delta spread, and 7 were second misses. Two live hubs were replaced in round 3, long before it opened. I did not trace why.

## How to run 80 MB at 4 peers per core
[Where the time goes](where-the-time-goes.md) has those runs. They need 125 machines with 8 cores, 32 GB of memory and 12 GB of disk. Follow [testbed/README.md](../testbed/README.md#several-machines), with these options on every command:

```sh
scenario=testbed/scenarios/main-4000.toml
python -m testbed machines inventory $scenario host{0..124} --group-size 21 --first-port 2000 > peers.csv
# Back to back: 10 rounds take 6 minutes with the start and the collection.
--set settings.precision=compact --set load.warm_up_round_count=2
# Latency, from a second fleet: 8 minutes. Collect with --last-round 2.
--set settings.precision=compact --set settings.round_period=300 --set 'load.training_range_seconds=[6,66]' --set load.warm_up_round_count=1
# Optionally, the slow sites behind NAT.
--set fleet.nat_max_uplink_mbit=15
```

For `main-10000.toml`, use 80 hosts and `--group-size 14`. Its 39 rounds took 9 minutes.

- Provision every fleet first, and try the same build on one machine. The machines need `nft` with its libraries, and the package's metadata, besides the Python dependencies.
- Add delays and partitions only between the groups.
- Stop no runner, **and copy no record,** until every machine has collected. A record that ends earlier fails the check `ledger`.
- After round 2 of the latency run, `hubfleet config set` closes round 3 at once, so that the collection does not wait a period for a late update.
- The coordinator holds no shard in a fleet of this size, so a fault that targets it needs `min_held_update_count = 1`.
- The machines differ by a factor of 2 to 4, and the slowest set the back-to-back round. Compare two commits only on the same machines.
- `py-spy record --subprocesses --nonblocking` on a runner's supervisor profiles every role. Leave that round out of the figures.
