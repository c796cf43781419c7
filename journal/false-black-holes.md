# A full queue was taken for a wrong MTU

- **Found by** two independent tests on slow, congested links: `check the MTU of the path` was logged with equal MTUs, and the path was cut.
- **Cause.** A queue that is limited in bytes has room for small packets when it has none for a full one. So the control connection worked and the ordinary one timed out.
- **Fix.** Such a queue also drops part of a burst of small packets, and a black hole drops none. The control connection now carries 3,000 bytes each way, and
  both ends must have lost no segment on it (`TCP_INFO`). Requiring recent large frames instead would not cover a path that has had no bulk transfer yet.
- **Result.** On real sockets behind a token bucket with a queue of 0.2 s, 300 kbit/s and 6 CUBIC flows, 22 of 25 diagnoses cut the path before, and 0 of 38 now.
  At 600 kbit/s, 0.1 s and 16 flows, 6 of 35 did, and 0 of 35 now.
- **Also.** The probe had 1,500 bytes, so a mismatch between two larger MTUs passed it. It now fills a segment of its connection, up to 9,216 bytes.
- **Cost.** One request per diagnosis. On a path that has a wrong MTU and also loses packets, the detection can take further diagnoses.
- **Not enough.** See [the later false verdicts](interrupted-black-hole-diagnosis.md) and [the missed black holes](offloaded-control-burst.md).
- **Tests.** `tests/testbed/test_black_hole_detection.py`.
