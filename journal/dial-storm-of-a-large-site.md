# The dials of a large site congest its slow link (fixed for 13 peers at 128 kbit/s)

**Found by** an independent test of link outages on real processes.

**How it showed.** After an outage of 25 s, 13 peers behind 128 kbit/s stayed isolated, and opened 20 to 45 connections a second.
Three such sites committed nothing for 11 minutes.

**Cause.** Every limit on dials was per peer. Each isolated peer became a gateway, redrew a link in every heartbeat and dialled each member that
answered a probe. Requests redialled at once too. Behind the full queue, a handshake took longer than its timeout of 5 s, and was replaced by a new one.

**Fix.** None of it uses a stated rate.

- Only the selected gateways dial at random, and they share 6 handshakes. They are selected among the live peers and among the isolated ones.
- The other peers are standby gateways. They dial only members that answered a probe, after the gateways if several did, and keep one link.
- The scan's dials, and dials for further download sources, back off in proportion to the site's size and the latest dial's duration.
- A slow answer suspends the probes. In an isolated site of over 6 peers, requests do not redial a failed peer outside the partition.
- The next dial to an address resumes a handshake that has just timed out, once.

| case, at 128 kbit/s on real processes, one run each | before | after |
| --- | --- | --- |
| 13 peers | isolated after 121 s | caught up within 21 s |
| 20 peers | isolated after 111 s, in one run without any outage | within 42 s |
| 32 peers | not measured | within 86 s |

**Still open.** A site of 32 at that rate misses the 60 s. So does a site of 20 in repeated outages with rounds of 30 s, on a busy machine: in 2 of 10 catch-ups with this fix,
and in 3 of 9 with [the next](paused-members-block-the-only-path.md). In the traced ones, it regained quorum contact late or lost it again.
A site of 13 met the limit in 4 of 4 catch-ups with either fix behind a queue of 34 KB. Behind 8 KB, it missed it in 2 and 1 of 4, with up to 73 and 90 s. Uploads, downloads and black hole diagnoses still dial without a limit for the site once it has quorum contact.

**Cost.** A path that only standby gateways have was dialled late, which is [fixed](paused-members-block-the-only-path.md).
After an isolation, a gateway of a site of 6 or more dials its links one at a time.

**Failed attempt.** Limiting only the overlay's dials fixed 13 peers. With 20, the redials of model reads kept the link full.

**Tests.** `tests/simulation/test_reconnection.py`, with 32 peers expected to fail, and `tests/unit/test_slow_handshakes.py`.
The simulated handshakes stop using the link when they are cancelled. With an unbounded queue that keeps their bytes, even 13 peers still fail.
