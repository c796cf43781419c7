# The testbed

## Problem
The promises are about real processes under faults, and the data path is about link rates. Loopback shows neither. The
harness must shape and partition links, count bytes that the peers cannot misreport, and judge a run from outside, on
one machine with up to 1,000 peers. All figures are from real processes on a shared 32-core AMD EPYC VM.

## Where the shaper sits
10 Mbit/s, a queue of 2 s, 8 bulk connections, round trip of a ninth after 16 s:

| shaper | congestion control | round trip |
| --- | --- | --- |
| on the site's own device | cubic | 0.32 s |
| on a routing namespace (the modem) | cubic | 1.72 s |
| on the modem | BBR, this kernel's default | 0.24 s |

On the sender's device the packets still belong to their socket, and TCP small queues stop the sender long before the
queue is full. A test of "control traffic behind a deep queue" would have passed without meeting one. So each site has
a modem namespace, and the routes pin cubic, since a result should not depend on the host's default. One cubic connection
reached only 0.32 s in 6 s, which first looked like the same problem; it is cubic's slow growth.

## Counting bytes
| option | reading for a 100 Mbit/s link | CPU at 100 and 500 Mbit/s | one reading of 75 sites |
| --- | --- | --- | --- |
| device counters, segmentation offload off | 100.0 | 0.61 and 0.96 cores | 8 ms |
| device counters, offload of 16 segments | 96.1 | 0.10 and 0.27 cores | |
| qdisc counters through `tc`, offload of 16 segments | 100.0 | as above | 260 ms |

The first was the first choice, and cost a hub a whole core. A device counts the headers of an offloaded segment once, and
a qdisc counts them per frame. The third is kept. Each site is read when it first reports a round, not all at one instant:
a slow site is still downloading a round long after the majority has committed it. A burst of 5 ms gave the configured rate
within 0.4% from 2.5 to 500 Mbit/s.

## Clean-up
Named namespaces need unique names and outlive a SIGKILL. Namespaces held only by descriptors need neither names nor a
clean-up. The peers are children of a supervisor that exits when its pipe closes. The supervisor also keeps the harness's
threads and history out of the forked peers, and lets the peers come from another checkout. A test uses that to run a
copy that applies each delta twice, and expects the checker to fail it.

## Judging a minority
"No new round during a partition" is wrong, since a round in flight may still arrive. "At most one more" depends on how
late the harness sees rounds, and is wrong when a majority changes its members. The check is causal: votes for a round
follow the hand-in of its last update, so between then and a peer's report, a quorum must have had a path to that peer,
possibly stored and forwarded. Faults are recorded after they are applied and before they are undone, so the recorded
connectivity is an upper bound and the check needs no tolerance.

## Cost
One long poll per peer and round, on a kept connection. With 1,000 peers the harness used 35 CPU seconds and 142 MB in a
165 s run, final checks included. At 80 MB its peak was 1.4 GB, and the weights are verified after the peers have exited.

## What it found
- Two polls could displace each other for ever. Each peer then sent over 100,000 messages a second, and no round
  committed again. It stalled 2 of the first 35 cluster tests. Restarting 5 of 12 peers together reproduced it within 15
  attempts in each of 3 runs, and 0 times in 100 once each poll message was flooded only once. It is now a test.
- In the tests: once peers reused obsolete files, a peer on a full disk could store and rightly acknowledge an update. The
  test now empties those spare files before it fills the disk, and keeps its assertions.
- In the harness: an update acknowledged just after the load stopped was reported as dropped, in 1 of 6 runs of F1. The
  harness now joins its clients before it waits for the last updates.

## A long run
`random.toml` with seed 1, on the first data path with the poll fix: 131 faults in 30 minutes on 100 peers, 480 rounds,
47,261 updates, all included, and no violation. The longest commit gap was 31 s, with three overlapping faults and a
1,000-peer run starting on the same machine. Reading the state of every update afterwards took about 2 minutes.

## Calibration

`python -m testbed calibrate RATE_MBIT` measures a link. On a 32-core AMD EPYC VM, with the default queue:

| configured Mbit/s | measured up | measured down | payload up | round trip under load |
| --- | --- | --- | --- | --- |
| 2.5 | 2.49 | 2.49 | 2.38 | 0.14 s |
| 10 | 10.01 | 10.00 | 9.52 | 0.10 s |
| 100 | 99.98 | 99.98 | 95.6 | 0.10 s |
| 500 | 500.1 | 500.0 | 478.2 | 0.09 s |
