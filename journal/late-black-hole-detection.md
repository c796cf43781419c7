# A black hole on a long path is detected late (open)

**Found by** an independent test of the [longer diagnosis](interrupted-black-hole-diagnosis.md). The docs state about 10 s for round trips below 0.6 s.

| simulated round trip, plus up to 50% jitter; 3 seeds | release 0.2.4 | now |
| --- | --- | --- |
| 0.05 s | 9.0 to 10.1 s | 10.0 to 10.6 s |
| 0.3 s | 9.9 to 10.6 s | 13.7 to 14.1 s |
| 0.5 s | 10.6 to 11.4 s | 15.7 to 16.3 s |

**Cause.** A diagnosis takes 11 sequential round trips instead of 4: the handshake, four empty probes, four bursts and the loss count.

**Why it is left.** Overlapping the empty probes with their intervals would save only four of them. It would also shorten the padded probe's timeout most on a congested link,
where the shorter diagnosis cut 6 of 70 working paths. A late detection delays rounds by seconds, and a false one cuts a slow site off.

**Later.** Each probe's round trip now counts towards its interval, and the diagnosis keeps its length. At 0.5 s, a detection takes 10.6 to just over 12 s.

**Test.** `test_black_hole_is_detected_in_about_10_seconds` requires 12 s up to 0.3 s, and 14 s at 0.5 s, where 12 s is an expected failure.
