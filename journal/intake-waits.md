# Why acknowledgements and uploads wait

**Problem.** In the [round of 4,000 peers with 80 MB](where-the-time-goes.md), two waits grew after the [running sums](running-sums.md). Acknowledgements that waited over 4 s without using CPU
rose from 130 to 647 of 20,000. A site's upload took 4.6 s, 61% of it waiting for hubs that were only 33% computing.

The evidence is the milestones of rounds 3 to 7 of both runs on 125 machines, with each peer's relay computed from `SiteTree`. The later run's machines also had more stolen time, 5% against 1% at the median.

## An acknowledgement waits for its relay's CPU
| observation | conclusion |
| --- | --- |
| The slow acknowledgements take 4.5 to 12 s, with one wide peak at 6 s | No timeout: `request_timeout` is 5 s, and `failure_timeout` 6.5 s |
| They come in groups of up to 8 with one relay, which mostly end within a second | The relay serves its inputs in turn, so all wait for the work of all |
| Such a relay uses 1.6 to 4.9 CPU seconds until its own acknowledgement, and a box without inputs 0.4 to 0.8. Its threads spend 5 to 18 s in the run queue | The sender waits, but the relay computes |
| On the worst machines, 2.5 to 5 of 8 cores are stolen while only relays still work | The host is short of cores. A guess, not measured: each handover of the GIL wakes an idle virtual core |

The running sum moved about 0.45 s of a relay's work before the acknowledgement, and saves 0.8 s after it. So the acknowledgements are later, but the batches are not:
half were encoded after 6.0 s instead of 6.8, and 90% after 9.7 s instead of 10.0. Acknowledging before the sum would shorten the wait, but leave the relay's work before its batch unchanged. It was not built.

## An upload waits for the slowest hub
An upload needs all 19 hubs, so their mean load says little. In round 4 the median hub used about 6 CPU seconds before the close at 15 s. The busiest used 11.2, and spent 8.6 s in the run queue.
A hub's intake is serial, by the GIL and the verification lock. Batches are encoded at 60 to 70 per second from 4 s on, but the uploads end at 30 to 55 per second until 14 or 15 s, on fast and slow links alike.
That is a queue at one server, though the records do not name the hub for which each site waited. Before, the uploads ended at up to 50 to 100 per second.

**The second thread for shards is a cause.** It reads and hashes while the first verifies, so the first hands over the GIL at each short NumPy call. **Shards have one thread since `1a6c4f57`.**

| `python -m benchmarks.reduction --hub 9`, idle VM, three runs each | 2 threads | 1 thread |
| --- | --- | --- |
| CPU seconds on arrival, alternated | 3.53, 3.87, 3.40 | 1.87, 2.22, 2.05 |
| Wall seconds on arrival, side by side | 2.79, 2.78, 2.94 | 1.96, 1.83, 1.94 |

**This queue did not end the rounds.** In each of the five, the last batch was encoded after 14.0 to 21.6 s, on a slow or stalled machine. It was uploaded within 0.9 s, or once in 4.2 s on a link that needs 3.1.
The hubs' queue is the next limit, at about 15 s.

## Options in a real fleet
`experiments/intake_variants.patch` in commit `8e9746b3` has the variants and their script, and applies to `de06a549`. The variants ran side by side on one 32-core VM, as real processes with 80 MB, unshaped links and a tmpfs.
Each figure is one run's mean over 5 rounds (once 4), in seconds from the round's start. The costs are per round, of the two busiest peers. These runs did not check the models.

| a site of 30 on 8 cores | last acknowledgement | batch encoded | CPU s | voluntary context switches, thousands |
| --- | --- | --- | --- | --- |
| Unchanged | 5.73, 6.16, 5.68 | 7.69, 8.24, 7.50 | 4.0, 4.5, 4.4 | 12 to 15 |
| No running sums on relays | 4.97, 5.53, 5.22 | 8.63, 9.74, 8.73 | 4.1, 4.8, 4.6 | 15 to 19 |
| One thread for all received vectors | 4.69, 5.22, 4.68 | 6.87, 7.33, 6.51 | 3.5, 3.9, 3.7 | 5 to 7 |

So the running sums delay the last acknowledgement by 0.5 to 0.8 s, and advance the batch by 0.9 to 1.5 s. They stay.
One thread for a relay's inputs advances both by 0.8 to 1.0 s in each run. It is now the design, with a queue apart from the shards.

| 24 sites of 2 with 3 hubs, on 16 cores | last upload | CPU s | voluntary context switches, thousands |
| --- | --- | --- | --- |
| Two threads for shards | 6.70, 7.50, 7.00 | 4.0, 4.2, 3.9 | 22, 13, 14 |
| One | 6.75, 7.05, 6.57 | 4.0, 3.8, 3.4 | 18, 7, 6 |

That is a gain of 0.4 s in two runs and none in the third, so it is not established in a fleet. It has not run with 4,000 peers.

**What failed.** With their files on one shared disk, the fleets finished only 1 to 3 measured rounds, of 5 to 21 s, and the times showed nothing.

## Next steps
[What an input costs](relay-costs.md) has their results.

1. Give a relay's inputs one thread, in a queue apart from the shards, behind which a hub's inputs would wait again. One hung write would then block all inputs, so run the disk fault tests.
2. Repeat the run of 4,000 peers, and record when each hub confirms a site's last chunk.
3. Shorten the serial work in a large site: two levels of relays with 8 inputs each, and then a sum at each level. Try a smaller `FAN_IN`, and a verification that releases the GIL for a whole chunk.

The pacer takes a hub's queue for congestion of the link, which may explain why slow sites end last. That is from the code, and was not measured. `WriteBlocks` has 1,024 slots, for about 300 requests at a time.
