# The local launcher and how rounds are measured

## Problem

One machine has to start up to 1,000 peers, follow their progress and never leave one behind, without taking part in the
protocol and without adding load that distorts a benchmark.

## Starting peers

| option | finding |
| --- | --- |
| One `hubfleet run` per peer | The imports take 1.9 s of CPU in each process (measured once, on a loaded machine), so about a minute of 32 cores at 1,000 peers, and their memory is private. |
| multiprocessing's fork server | Not built. The peers would be children of the server, so the kernel would not tie them to the launcher, and a benchmark could not pass a closure. |
| **Fork after import** | 20 peers with the synthetic trainer hold round 1 after 2.9 s. Each child calls `gc.freeze` and asks for `PR_SET_PDEATHSIG`, which also ends a paused peer after SIGKILL of the launcher. |

The parent-death signal follows the forking thread, not the process. A thread that restarted a peer and then ended would
kill it, so calls from threads other than the main one are passed to a thread that lives as long as the group.

A failure: the child first closed every inherited descriptor. Under pytest no peer started, because a logging handler
inherited from the parent closed its descriptor later, when that number was no longer open or had been reused. The child
now puts `/dev/null` on each inherited descriptor, which releases the file and keeps the number occupied.

## Forking on several cores

One run of 1,000 peers had only 561 updates in round 1. A fork takes 8 ms of kernel time (1 ms for a bare interpreter), and the peers
that already run compete with the loop that forks the rest. In a run on 20 cores, the last peer started 15 s after the first, and the
first were active after 6 s. A round closes when the peers of its roll call have contributed, so a quorum of early peers can close it
alone. That is the likely cause; the short round itself did not recur. Provisioning takes only 1.1 s.

| option | forks done after the command's start | round 1 reported |
| --- | --- | --- |
| One loop, 1,000 peers | 16.9 s | 51 s |
| One loop, and the peers wait for its end, 1,000 peers | 10.6 s | not within 55 s |
| One loop, 500 peers | 5.6, 7.7 s | 15.6, 17.0 s |
| **Intermediate processes fork in parallel, and the peers wait for them**, 500 peers | 1.9, 2.7, 1.3 s | 13.7, 15.5, 12.0 s |

All runs had the `noop` trainer, 20 cores and a disk that other work also used. In the second, every peer answered the roll call and
no quorum promised for 20 s, which points to slow fsyncs. It also left the cores idle for the 8 s of forking. The 500-peer runs were alternated.

The intermediate processes exit after their forks, and the launcher adopts the peers as a subreaper, which it is only for that moment. So the peers
are still its children, and still die with it.

What remains is mostly the disk: each peer writes round 0 and then three models, all into new blocks. In a profile of the start, TLS
handshakes took a quarter of a peer's CPU time. Decoders, route patterns and codecs, which could be prepared before the fork, took about 20 ms of 210.

## Ports

Binding port 0 gives ephemeral ports, which any outbound connection can take while a peer restarts. Ports therefore come
from below the ephemeral range, in blocks of 16, locked by abstract Unix sockets. Unlike lock files, these end with their
process and belong to the network namespace, as ports do.

## Observing

Polling 1,000 peers ten times a second would be 10,000 requests a second. The launcher holds one long poll per peer,
which is one request per peer and round. With a fixed 20 s poll, a trainer that failed on every peer was reported only
after 20 s, since no round ended the poll. The poll's length now grows with the fleet, from 1 s to 20 s.

The benchmark avoids even those requests. Each peer appends the time of each hand-in and each round to a file, and the
records say afterwards which round included which update.

Verification uses a tolerance per weight, proportional to its size. One tolerance for the whole model would have to cover
the rounding of the largest weight, about 2e-8, and the smallest of 4,000 updates moves a weight by about 1e-8. A test
checks that dropping or doubling that update is found.
