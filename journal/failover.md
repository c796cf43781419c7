# Replacing a coordinator

## Problem
With every hub of 1,000 peers killed, the round was 10.04 s late, against a limit of 10 s. With 50 peers it was 10.4 s, so the cause
was timers and not load. Read from the code:

| wait | seconds |
| --- | --- |
| The coordinator's silence, from its last pulse | 6.5 |
| The turns of the lost plan's first hubs, which are dead too | 0.5 each, up to 1.5 |
| The successor's timeout for hubs that have not answered its roll call | 5 |

The opposite error also existed. A coordinator resigned after 6.5 s without a quorum of promises, and its successor's ballot needed
another fsync on every peer. Under a saturated disk that happened 1 to 4 times in 6 rounds. With 4 s added to each fsync of 7 real
peers, no round committed in 164 s: the timeout grew only after the loss of a coordinator that had had a quorum.

## Noticing an ended process
The kernel closes a killed process's connections, and refuses new ones. A firewall can do both to one peer while the coordinator is
healthy, and rule S5 says that such a peer must not unseat it. The first three options were rejected on paper.

| option | outcome |
| --- | --- |
| A neighbour floods a resignation on the coordinator's behalf | One half-connected peer would end every ballot. |
| The same, with two witnesses | A firewall in front of a site supplies many. |
| The flood is a challenge, which the coordinator must answer in a second | About a second faster, but a coordinator of release 0.2.0 would not answer. |
| **The flood shortens the timeout to 2.9 s** (chosen) | A live coordinator pulses every 2 s anyway. The full timeout returns after two pulses, and a ballot can be suspected only once. |

The flood is the last pulse with one more field, because release 0.2.0 closes a link on an unknown message type and ignores a repeated
pulse. Such peers keep the full timeout, and do not pass the flood on.

A successor dials the hubs that it inherits. One that refuses, and has not answered the roll call, is replaced without the 5 s.
The turns of dead hubs were left as they are. A power loss or a frozen process gives no refusal, and still takes the full timeouts.

| real processes, both changes together | before | after |
| --- | --- | --- |
| `all-hubs`, 50 peers, 8-core VM, one run | 10.4 s late | 1.6 s |
| `all-hubs-1000` on loopback; after: 20 cores of a busy machine | 10.04 s late | 5.0 and 5.8 s |

The other rounds of the two 1,000-peer runs took 6 to 21 s, so their delays are uncertain by seconds. The commit came 9.2 and 7.6 s after the kill.

## Slow promises
The roll call does not wait for the disk, so it tells a slow quorum from a missing one. While a quorum of healthy peers answers, no other
coordinator could do better, and this one waits as long as it would for a vote (65 s). A higher ballot still displaces it, and it still
resigns 6.5 s after the answers stop counting as a quorum. Extending the timeout at each new promise was rejected: when all disks are
equally slow, no promise arrives before the timeout.
No coordinator resigned in the two 1,000-peer runs above.

## Dating the last quorum
A cut-off coordinator counts its last promises for one failure timeout, and followers dated the quorum from each such pulse. That side
of a partition therefore became `isolated` up to 6.5 s later than any other. The pulse now carries the age of the oldest promise that
its quorum needs. `has_quorum`, and with it rule S5, is unchanged.

Simulated with 16 peers, 8 seeds, and a different time between two pulses for each. In the failover, all 4 hubs lose power and the
survivors' disks have 2.5 s of extra latency.

| the follower subtracts the age | 7 peers with the coordinator are `isolated` after | failovers with a survivor `isolated` |
| --- | --- | --- |
| never (before) | 16.9 to 18.6 s | 0 of 8 |
| always | not measured | 5 of 8 |
| **above 1.75 heartbeats** (chosen) | 10.8 to 12.6 s | 0 of 8 |

Promises answer the previous pulse, so they are one heartbeat old in a healthy fleet, and always subtracting takes 2 s from a failover's
13 s. With the threshold, nothing changes until a quorum has missed a renewal.

A minority without the coordinator takes 11.4 to 13.4 s. It was expected to stay within 13 s, but a pulse that crossed just before the
cut can wait up to 0.6 s on each lazy link. The 19.5 s remain behind a coordinator or a forwarding peer of release 0.2.1, which omit the age.

`hears_quorum` and `is_connected` were not merged. The first counts promises and decides the state: fenced peers answer the roll call, and
must not make a stalled fleet `active`. The second counts answers and decides whether to dial more links, which does not help slow disks.

## A failover after the collect timeout
With a straggler, a round closes about 460 s after the previous commit, which leaves 140 s of P5. Simulated, with 80 MB and 2 hubs on 100 Mbit/s:

| fault while the sums are gathered | 0.2.1 | now |
| --- | --- | --- |
| The coordinator loses power; all links equal | 474 s, but 0 of 11 updates | 11 of 11 |
| Its disk hangs | over 600 s | under 600 s |
| Two coordinators in turn | 609 s, 11 of 14 | 567 s, 11 |
| Three in turn | 714 s | 596 s, 1 |

The time for resending counted only the slowest uplink, although the new hub's downlink carries the slices of all sites. It now counts both. The round
does not wait for peers that are still training, and closes 540 s after the previous commit if it has any update.

| rejected | why |
| --- | --- |
| Close 360 s after the previous commit | Breaks the documented collect timeout |
| Close at 540 s in any case | In time, but empty. The test had not counted the updates |
| Apply that limit to the wait for a batch without an outlier | Expired two valid updates, where P5 was not at risk |

Each failover costs one slice from every site, so no deadline covers an arbitrary number of them.

With four losses, 1 of 30 seeds later missed P5 by 0.3 s: two failovers after the close took 20 s, and the sum and the spread took 40 s. The round now closes one
failure timeout earlier, and all 30 are in time.

A round that has fallen back to one hub has no successor in its plan, so the previous round's hubs take over. With three losses, 3 of 6 simulated runs missed P5 before, and none after.

## Dividing P5's ten minutes
Release 0.2.3 missed P5 if a slow site coordinated a round with a straggler, or if all uplinks became slow. I had also weakened the tests of lost coordinators,
which was wrong; they again require 14 and 8 updates. The common cause was that up to 180 s passed idle, and left 140 s for everything else.

Simulated at the defaults with 80 MB and one straggler. Each cell has the commit gap in seconds and the round's updates, over 3 to 16 seeds. Each row adds to the one above.

| change | two lost coordinators | all hubs lost | all uplinks fall to 10 Mbit/s, before / at the close | slow sites in a bare quorum |
| --- | --- | --- | --- | --- |
| 0.2.3 | in time; 1 to 6 | in time; 3 to 12 | 614 to 658 / empty | up to 606 |
| Close early, by the coordinator's measured uplink | 500; 11 to 13 | 415; 2 to 9 | 464 to 658 / up to 763 | up to 507 |
| Instead, by the stated rates and a fixed 10 Mbit/s | 569; 8 to 13 | 498; 2 to 12 | 524 to 581 / up to 921 | up to 507 |
| A new plan stays open while updates arrive | 568; 4 to 13 | 503; 12 | 531 to 611 / up to 879 | |
| A lost second copy goes to a fast neighbour | 570; 10 to 13 | 499; 12 | | |
| Rare chunks first, from a random offset | | | 504 / 505, all updates | up to 432 |
| Release 0.2.4, which closes up to 33 s later than those | 570; 9 to 10 | 509; 12 | 535 / 534, all updates | up to 454 |

- The measured uplink was useless. Shared hubs made it too low in healthy fleets, which then closed at 300 s, and the pacer's peak hid a real fall.
- **The spread was the larger cause.** Each importer read upwards from a random chunk and skipped what it had from a neighbour, so all soon
  asked the coordinator for the same chunks. The sum and spread took 135 to 240 s, and now take 120 s.
- Closing early departs from "a round closes after the collect timeout", which I had rejected above. The promise ranks higher. Combining and staging the model
  during the idle time would keep both, but a straggler's arrival would then cost every site a second download. It was not built.
- With sites of three peers, the fall to 10 Mbit/s still costs one needless resignation: 570 to 583 s, with 3 of 11 updates.

Two reviews found that my first versions were worse than 0.2.3 in six cases:

| mistake | effect | fix |
| --- | --- | --- |
| Any slow transfer got half a round period | A coordinator at 1 Mbit/s stayed: up to 685 s, against 508 | Only at 5 Mbit/s or more |
| That rate was an average | A fast start hid a fall: up to 616 s | The latest third of the model must be in time |
| The wait for an expiring update counted from the shortened deadline | An acknowledged update expired without a fault | It counts from the collect timeout |
| That wait was not renewed for an update that nobody reported | A site that paused for 16 s lost two updates | Only if its owner still answers |
| A successor guessed the time of the previous commit | An empty round after a fleet-wide restart | No shortening without that time |
| Each failed sum renewed the extension | 541 s, against 75 | The 60 s limit applies |

### Short collect timeouts
With a timeout below the failure timeout, a hub that died during the sum left the round empty. An empty plan now waits until each hub has answered since the failure.
Doing so for every empty plan kept a slow coordinator longer, and 5 or 6 of 16 simulated runs then missed P4. So a hub that dies before any batch is complete still
costs one empty round. The next round includes the updates.
