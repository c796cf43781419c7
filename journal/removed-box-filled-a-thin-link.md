# A removed box filled its site's link with handshakes

**Found by** [the sweep of deadlines](sweep-of-deadlines.md), seed 2000000025. All figures are simulated.

**How it showed.** After `members remove`, the other boxes of a site on 128 kbit/s needed over 60 s for a model of 18 s.

**Cause.** The box had missed the record of its removal, so it took itself for isolated. Every member answered its probes and then denied it, which no backoff counts as a failure.
Its scan, its links and its requests dialled other sites one to two times a second, which is 40 kbit/s, for as long as it ran.

**Fix.** A peer without quorum contact starts no dial while the last 15 s have had 6 denials. A renewed certificate lifts that. So does the start of a recovery's survey,
which must not take a running member for stopped: any later denial comes with a handshake, which makes the survey refuse.

**Not built.** A pause for each denying member, which gains nothing in a large fleet. Stopping for good, since a recovery may enrol the box again.

**Cost.** A locked-out box learns of such a recovery up to 15 s later.

**Tests.** tests/simulation/test_lockout_limit.py, and that seed, whose lag is now 37 s.
