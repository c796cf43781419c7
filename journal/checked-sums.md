# Checked sums, and peers that compute or read wrongly

## Problem
Release 0.2.4 checked only that a sum's norm was at most 4 times that of its largest term. In the simulator, zeros, a scale
of 0.99, a dropped or doubled term and one wrong value all committed, at a relay, a hub or the coordinator (15 of 15 cases).
On real processes, so did a model that was applied twice, and a record with a wrong SHA-256, whose model no client then accepted.

Reads were no better (simulated). A hub whose reads failed was asked again until the round closed with 0 of 19 updates. A relay
that could write but not read confirmed every offer, so the acknowledged updates of its site expired.

## The checksum
Each update carries a projection on fixed pseudorandom weights, for each of at most 256 ranges. Projections add up as the deltas do,
so a batch has one checksum of 4 KiB, however many updates it has. Every peer verifies a vector when it has stored it. So a wrong relay
sum is found at the relay, and a wrong shard can come only from its hub. The bisection of batches is gone.

| choice | options | why |
| --- | --- | --- |
| Tolerance | A multiple of the L2 norm of the rounding errors, which holds with high probability; or their worst case, from the sum of the absolute products | The worst case can never accuse a correct peer. It grows with the length of a range, which 256 ranges keep short enough (next table) |
| Weights | Signs; or reals of magnitude 1 to 2 | With signs, a constant delta often projects to exactly 0 in a short range, as zeros do |
| 8-bit batches | Widen the tolerance; or check the rounding of each value at the sender, and send the checksum of the rounded values | The worst case of 8 bits is about 1% of the magnitude, and the projection of a range of 78,000 values is about 0.4% of it (computed). Zeros would pass |
| Integers and statistics | One cell per range; or separate cells | A counter that moves by 10^6 would set the tolerance of weights that move by 10^-3, and statistics have other coefficients |
| When to measure | While writing; or by reading the complete file back | Reading back also finds a peer that cannot read, before it confirms a second copy |
| Kernel | BLAS; or NumPy's multiply and sum | A record contains projections, and its hash seeds the election, so simulated runs would depend on the processor |

Share of ranges that detect a dropped term, for normal deltas and 4 levels of rounding. A hub is caught if one of its ranges does, and at
20M parameters each of 20 hubs has 12 or 13.

| the term's size against the sum | 1e-2 | 1e-3 | 2.5e-4 | 1e-4 | 1e-5 | one value must be off by |
| --- | --- | --- | --- | --- | --- | --- |
| 1M parameters | 100% | 99% | 93% | 77% | 2% | 0.005 standard deviations of the delta |
| 20M parameters | 99% | 93% | 65% | 28% | 0% | 0.05 |

The same updates can give other bytes if some were rounded to 8 bits on the way. A hub could then hold one version while the coordinator
had the checksum of the other, so the id of a batch includes its checksum.

## The model
The record states the model's projections, as parent + updates + rounding. The obvious tolerance, one spacing per value, would pass a 16-bit model
to which the delta was never applied. So the coordinator includes the actual rounding, limited per value to what the dtype explains, and the
tolerance is that of the sum. Each voter measures the model against that, and computes its SHA-256. It needs no parent model.

- **A coordinator votes second.** With a consistently wrong SHA-256 it passes its own check. Its vote would then be reported in every later
  phase 1, and bind the fleet to a record that nobody else can vote for. This costs one more fsync in sequence when every vote is needed.
- **Two objections end a proposal** that has no vote. One may come from a faulty voter, which finds that out when the record commits.
- **A committed model is checked by its chunk digests only.** Otherwise a peer with a faulty SHA-256 would never hold a round, and each round would wait for its update.
- **The cached parent is verified before use.** The statement starts from the parent, so a bit that flipped in memory between two rounds passed every other check.

## Replacing the peer
A peer that finds a fault names the culprit in its reports for 10 rounds. It is then no hub, unless half of the fleet is named and its own last fault is over 13 s old. A hub that refuses a sum for any reason
counts as dead for that ballot. A peer that finds its own fault refuses vectors for two failure timeouts, so that its senders go around it.

My first version replaced a hub that could not read, and the round still took 77 s against 45 s with a dead hub (simulated): it waited for that peer's own
update. Not waiting during the refusal did not help once the refusal ended first. Now no round waits for a peer until it has read a vector back again, and the round is no slower than with a dead hub.

For causes that the holder cannot see, its reply to each repeated offer has a progress count per base round. The sender leaves after two failure timeouts without progress,
counted from the first commit that the vector missed, or from the deadline of its last round. I rejected two simpler rules without building them. Leaving after a
fixed number of rounds makes a slow site upload twice. A count per peer advances with each new base round, and hides a stalled one.

## Cost
CPU time on one core of a loaded 32-core VM, range of 5 runs.

| operation | 1M values | 20M values | who |
| --- | --- | --- | --- |
| Checksum | 2.0 to 2.2 ms | 35 to 37 ms | The owner, and each peer that stores a vector |
| Statement of the model | 8.2 to 8.5 ms | 157 to 161 ms | The coordinator |
| SHA-256 and check of the model | 5.0 to 5.2 ms | 86 to 92 ms | Every voter |

`python -m benchmarks.rounds --peers 10 --sites 3 --rounds 20`, real processes, alternately, seeds 1 to 3. The load average was 30 to 60, so the wall times are noisy.

| | CPU per peer and round | median round | bytes sent per peer and round |
| --- | --- | --- | --- |
| Before | 107, 108, 97 ms | 0.32, 0.57, 0.51 s | 10.0 to 10.1 MB |
| After | 138, 133, 143 ms | 0.63, 0.70, 0.71 s | 10.1 MB |

With the simulator's default faults, 211 seeds of 5 to 10 peers named a faulty peer in 60, and never one that had no fault of its disk or arithmetic.

## What is not detected
- A wrong delta at its owner, before it is measured. That is a [faulty update](faulty-updates.md).
- [Errors below the tolerance](errors-in-few-values.md) and [wrong coefficients](unchecked-weights.md) have checks of their own.
