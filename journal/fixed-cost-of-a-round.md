# The fixed cost of a round

**Problem.** 500 peers with 1M floats took 3.4 s per round in `compact` and 9.7 s in `exact`, against targets of 2.8 and 7.7 s. The first is bound by the cores, and the second by the disk.

All figures are from real processes on a 32-core VM at a load average of 50 to 125. Runs in turn differed by more than any change, so old and new ran **side by side** on the same 10 cores,
50 or 60 peers each, with `benchmarks.rounds`, which verifies every round. Only their CPU times can be compared, since the two fleets delay each other.

## Where the time goes
Per peer and round with 150 peers. A throwaway wrapper sampled the event loop's thread by its CPU clock, and timed each job of the worker threads. That adds 8% in `compact`, and 18% in `exact`.

| ms of CPU | compact | exact |
| --- | --- | --- |
| Workers: encoding, verifying, summing and adding vectors | 43 | 42 |
| Workers: the state file, records, models, symbols, the stable path, removals and checks | 18 | 20 |
| Event loop: TLS reads and writes, with the kernel | 7 | 24 |
| Event loop: 1.1 dials and as many accepted handshakes | 7 | 7 |
| Event loop: choosing and requesting downloads | 4 | 17 |
| Event loop: the rest | 40 | 64 |
| Messages; thread hand-offs; voluntary context switches | 85; 23; 309 | 164; 38; 560 |
| MB that reach the disk | 3.4 | 13.8 |

- **The event loop has no hot spot.** Its 58 ms are 34,000 calls, or 1.7 µs each, since each of them runs with cold caches. So a message costs about 0.25 ms, and a handshake 5 ms instead of 2.3.
- **A third of the vector work is per chunk.** With a tenth of the values, encoding still took 5.2 of 15.8 ms, verifying 5.6 of 12.2, and adding the delta 4.2 of 11.1.
- **The ledger's work hardly grows with the roster.** With 4,000 updates, decoding a record takes 0.8 ms, advancing the ledger 1.1, and the monitoring 1.3, all with warm caches.
  I have no profile of a coordinator of 4,000: the simulator had covered 8 s of its first round after 12 minutes.

## Changes
| change | CPU ms per peer and round, old to new |
| --- | --- |
| After a whole record, `poll` replaces the read that fails (0.5 against 3.3 µs). A frame without a payload is decoded in one step. An idle connection skips `TCP_INFO`. The voter builds a response only if it sends one, which is under half of the times. A new file needs no `unlink`, and a replaced state file with one name no identities | `compact`: 123.5 to 115.4, 119.6 to 116.5, 127.5 to 119.4. `exact`: 196 to 172, 170 to 171, 160 to 149 |
| The messenger skips the steps whose result is known: pooling a pooled channel, the congestion test without queued replies, and the stall test without a request | `compact`: 120.0 to 117.8, 129.0 to 125.4, 124.2 to 124.1 |

That is about 5% and 1.5%, and the first pair in `exact` also differed by 10% in its message count. The parts of a row are each below the noise, and were not timed alone. Neither change alters the wire format, a file or an fsync.

## Tried and dropped
| idea | result |
| --- | --- |
| `TCP_CORK` around the records of a payload, [again](transport.md), now among busy peers | `exact`: 158 to 164, and 150 to 150 ms |
| Huge pages for the heap (`MADV_COLLAPSE`), against the cold TLB | 125 to 117, and 126 to 129 ms, with 10 to 14 MiB more PSS |
| `SCHED_BATCH`, against preemptions | In turn: 115 and 125 ms without it, 128 and 117 with it |
| The CA in the certificate file, so that OpenSSL builds no chain in each handshake | 2.29 to 2.10 ms with warm caches, or 0.4% of a round |
| No CA on the wire (`SSL_MODE_NO_AUTO_CHAIN`) | 2.29 to 1.67 ms, and 2,531 to 1,741 bytes. Python has no call for it, and the test wrote through a pointer inside `SSLContext` |
| Session resumption | Not built. Relays, roots and hubs rotate, so most pairs of a large site are new |
| Keeping a site's tree for several rounds | Not built. It would save up to 7%, but nothing at a period above 30 s, after which idle connections close |
| No flood of a heartbeat after a change of parent | Not built. It is 2 to 6 messages per round, and it repairs the tree |

## What stands in the way
**`compact`:** what remains in the transport is the number of messages and handshakes. Each serves a timeout or the rotation of roles, and no type has more than a fifth of the messages.

**`exact`:** a peer must sync its update, a second copy and the model, which is 12 MB. At the 0.8 GB/s that [this kind of disk sustains](round-speed.md#the-limit-at-1000-peers), 500 peers need 7.5 s for that alone.
The stable path adds 1.7 MB, or 1 s. Scratch files are deleted before they reach the disk, and the small files are 0.1 MB. So 7.7 s needs a faster disk, or a weaker promise.
