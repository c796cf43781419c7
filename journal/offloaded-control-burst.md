# A black hole on a virtual link was not detected

- **Found by** the promise check's `black_hole_outbound`: no detection for 120 s, and no commit for 114 s.
- **Cause.** The [burst on the control connection](false-black-holes.md) was one write of 3,000 bytes. With segmentation offload, a virtual link passes that to its filter as one packet.
  The filter dropped it, and the diagnosis took that loss for congestion. The tests on real sockets had turned the offload off.
- **Fix.** A connection with small packets writes each segment separately.
- **What failed.** Six small requests instead: the simulator's links let small frames pass their queues, so a busy link looked like a black hole.
- **Result.** All seven `black_hole_*` scenarios passed in one run, with commit gaps of 43 s in `black_hole_staleness`, and at most 22 s in the others. `black_hole_outbound` had 3 s.
- **Cost.** Six more TLS records per burst.
- **Test.** `test_mismatch_is_detected_where_the_filter_precedes_the_segmentation`.
