# The main benchmark

## Problem
The data path is judged at 80 MB on true link rates, and nothing in the repository could run that.
- `testbed machines` ignored the link rates, and the one-machine scenario for 80 MB needed about 160 GB of disk.
- The model was zeros and each delta a slice of one uniform table. A codec would gain from both in ways that training does not allow.
- The times came from an observer inside the peer, and the client could not decode the records of release 0.2.4. So the harness
  could not compare the release with a rewrite.
- Verification read every delta in full: 80 billion multiplications for one round of 4,000 peers.

## The workload
A ResNet-34 at a quarter of its width was trained on Fashion-MNIST for 600 steps. Then 16 clients with Dirichlet(0.5) labels took 5
steps each. Medians over the matrices, with the 10th and 90th percentile:

| | SGD | Adam | the workload |
| --- | --- | --- | --- |
| delta RMS / weight RMS | 0.6% (0.4 to 1.0) | 1.7% (0.9 to 2.8) | 2% (0.9 to 4.3) |
| kurtosis of a delta; a Gaussian has 3 | 5.6 (4.2 to 8.7) | 1.6 | 7 by its distributions; 16 in the largest tensor |
| RMS of the mean of 16 deltas / one delta | 0.49 | 0.34 | 0.34 |
| RMS of a vector's delta | 3e-4 | 6e-4 | 6e-4 |

The workload takes the harder case of each: Adam's size and SGD's tails. Five steps of a fresh Adam are nearly sign steps, which a
longer local run is not. As a cross-check, on the shares of `sites-4000`, at a step of 2^-23 of the tensor's RMS (divided by
sqrt(300) for a site), a 10-peer site's sum has an entropy of 13.7 to 14.4 bits per value and the round's change 17.6. An earlier federated
run of that network, of 30 rounds with 300 clients, had 13.1 to 15.6 and 15.4 to 18.9. The weights are Student's t with 8 degrees of freedom.
That is an assumption: after 600 steps the real ones still had the kurtosis of their uniform initialization.

Drawing 20M heavy-tailed values takes over a second of CPU, as much as half a round's budget. So a delta is two slices of a table of 2^19
values, added and scaled per segment of 32,768: 24 ms at 20M, and 2.4 ms at 1M. The table's period is not visible to a compressor. On the
largest tensor, LZMA needs 29.6 bits per raw float, and 2.55 bits for the coarsely rounded change, whose entropy is 2.50.

All peers use the same segment offsets, so the round's sum is the same function of the sum of their tables. Verifying every weight of 4,000
updates at 20M takes 10.5 s. The tolerance is now the precision contract, per tensor, and no longer a bound per weight, which a codec
with one step per tensor cannot meet. The smallest of 4,000 updates, missing or doubled, still fails it.

**A wrong guess:** the normalization scales were first named `.gain`. A positive vector with an unknown name is a statistic, so stale
updates were left out of it, and the first test with an outage reported wrong weights. The tensors now have PyTorch's names.

## Observing from outside
Rounds come from long polls, CPU and writes from `/proc`, and bytes from the modems. No phase needs a log event: the boundaries are the
trainers' own times, the utilization of the slowest uplinks, the first model file and the reports. One hook remains, on separate machines
only: `Peer.submit_update` is wrapped, because no route tells whether a trainer's update was acknowledged before a power loss.

A replaced hub is one that the statuses named and the record does not. Of the 12 replacements that the coordinators logged in measured
rounds, it found 11, and it reported no other. The one that it missed came 0.3 s after the parent's commit, before 4 statuses could name the hub.

## One link for a site that spans machines
| option | result |
| --- | --- |
| A modem with the whole rate on each machine, behind port forwarding | Flatters the large sites, which have the hubs |
| The rate divided by the machines' peer counts | Not tried: a hub in a 74-peer site would get a third of its stated rate |
| One modem, and a VXLAN tunnel to the site's other machines | Chosen. It also needs no NAT, and is the one-machine network with one more bridge port |

The tunnel carries frames of 9,000 bytes, to save packets. Their smaller headers would raise the payload by 3.8%, so the shaper's rate
is lowered and the byte counts are raised by that factor.

## Slow disks
A `blkio` throttle is the real mechanism, but on one ext4 file system a throttled writer can hold up the journal for every other process.
It was not tried. Instead each peer's fsyncs queue for their bytes. That leaves out reads and unsynced scratch files, so it is the milder case.

## Results on one machine
Real processes on a shared 32-core AMD EPYC VM, whose load average was 15 to 60. `main.toml`, seed 0, link bound 85.3 s. Release 0.2.4
(58b758e) and 4aa1bec ran alternately, three times each. Every run included 96 of 96 updates in their first round, replaced no hub,
and passed the checks.

| | 0.2.4, run 1 | run 2 | run 3 | 4aa1bec, run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| round 1, s | 81.7 | 81.8 | 81.1 | 83.9 | 84.1 | 85.7 |
| rounds 2 to 4, s | 94.0 to 94.3 | 92.5 to 94.1 | 93.2 to 96.5 | 94.3 to 94.9 | 94.0 to 97.1 | 92.8 to 94.8 |
| worst round / link bound | 1.10 | 1.10 | 1.13 | 1.11 | 1.14 | 1.11 |
| update latency p50, s | 93.8 | 92.8 | 93.3 | 93.8 | 94.9 | 93.0 |
| p99, s | 95.4 | 94.6 | 97.2 | 97.1 | 98.5 | 98.6 |
| worst site's p50, s | 94.6 | 94.2 | 94.7 | 95.0 | 96.1 | 94.6 |
| CPU per peer and round, mean, s | 5.1 | 4.2 | 4.4 | 5.7 | 4.7 | 4.9 |
| written per peer and round, mean | 4.1 M | 4.1 M | 4.1 M | 5.0 M | 4.8 M | 4.8 M |
| peak RSS, max, MiB | 333 | 330 | 335 | 335 | 335 | 335 |

A 10 Mbit/s site sent 1.06 M and received 1.07 M in both. A typical later round is 16 s of `train`, which is the slowest site's download of the
parent, 68.5 s of `upload`, 1.7 s (0.2.4) or 2.7 s of `combine`, and 7.5 s of `vote`. The `spread` of 16 s is the next round's `train`. With 4.4% of
headers, the links alone need 89 s, or 1.045 times the bound. So 24 peers do not reproduce the slow rounds of 4,000.

One run each:

| scenario | 0.2.4 | 4aa1bec |
| --- | --- | --- |
| `main-training`, on a tmpfs: latency p50, p99, worst site | 257, 289, 272 s | 258, 289, 272 s |
| the same, p99 from the start of training | 302 s | 301 s |
| `main` with 2 s stalls and 10 MB/s disks: rounds | 97, 112, 117, 109 s; no hub replaced | 146, 136, 126, 128 s; **2 live hubs replaced** |
| `one-box-sites`: updates in 4 rounds | 16 of 32, all stale; 2 live hubs replaced; **P5 fails** with a gap of 610 s | 16 of 32, all stale; 2 live hubs replaced; a gap of 580 s |
| `overload`: included share | 25%; fails | 16%; fails |
| `overload-default-timing` | not run | 12.5%; fails |

With stalls and slow disks, 4aa1bec's `upload` took 90 to 113 s against the release's 74 to 76 s. The cause was not traced.

## Results on separate machines
One run of 0.2.4, to validate the harness: 138 peers in 11 sites on 6 VMs of 4 cores and 16 GB, without added delay. Two sites, of 51 and 30
peers, spanned machines. Rounds took 89.8, 93.7 and 95.8 s, with all 414 updates in their first round and no hub replaced. Latency was 92.3 s
(p50) and 99.9 s (p99). The split 100 Mbit/s site sent and received 1.06 M through its one modem, as the whole sites did. A peer used 2.9 s of
CPU and wrote 3.3 M per round, and a machine's 23 stores had grown to 15 GB at most during round 4. `main-1000` itself has not been run.
