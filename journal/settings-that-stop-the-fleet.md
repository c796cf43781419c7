# Accepted settings crashed or stopped the fleet

**Found by** three independent tests on real processes. `--collect-timeout 1e20` crashed every coordinator, since the heartbeat has
64-bit milliseconds. `--heartbeat-interval 0.02` with a round trip of 100 ms stopped the fleet. A correction needs a commit, so
neither could be undone. Computation showed that a large `--max-staleness` exceeds the 8 MiB frame of a catch-up, and the
documents admitted values that cannot meet P4 or P5.

**Cause.** The validation had no bounds that followed from the promises or the wire format.

| option | new bound | reason |
| --- | --- | --- |
| `--round-period`, `--collect-timeout` | below 540 | From there on a round has no latest close (P5). |
| `--heartbeat-interval` | 0.1 to below 12.5 | At 12.5 the timeouts alone take the 60 s of P4. |
| a lower `--heartbeat-interval` | the round trip to each answering member, best of 3 | No fixed minimum fits every network. |
| `--max-staleness` | half a frame of settled keys | Also checked when members are added. |

Only changed values are validated, so a stored value blocks no other change.

A stored huge timeout no longer crashes a peer, since the heartbeat's times are clamped. Still open: an interval below the round-trip time that `init`, which
cannot measure it, or an earlier release has stored. Every timeout derives from it, so a fix needs timeouts that adapt to the path, which was not attempted.

**Cost.** Rounds of 9 minutes or more can no longer be configured.

**Tests.** `tests/unit/test_roster_commands.py` and `tests/simulation/test_change_outcomes.py`.
