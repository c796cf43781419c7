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

A stored huge timeout no longer crashes a peer, since the heartbeat's times are clamped.

**Cost.** Rounds of 9 minutes or more can no longer be configured.

**Tests.** `tests/unit/test_roster_commands.py` and `tests/simulation/test_change_outcomes.py`.

## A stored heartbeat interval

`init` cannot measure a round trip, an earlier release checked none, and a path can become slower. Such a fleet still stopped for good.

**Fix.** A peer clamps the stored interval to the accepted range. After a dial that takes over two stored intervals, it times three handshakes with that peer.
If the fastest is that slow too, it gossips a lease of 60 s for a longer interval, up to the default, and renews it while the path stays slow.
Five real peers with 0.1 s and a round trip of 0.4 s then trained, and committed the correction.

**Failed attempt.** Each peer scaled only its own request and failure timeouts, which needs no agreement. 3 peers committed, but 12 did not in 120 s:
they never finished a quorum read, whose steps follow the interval itself.

**Cost.** A new message, `BackoffLease`. In a fleet with a short interval, one slow path slows every peer's failure detection, at most to the default's.
A ballot keeps the interval of its start, so a lease that begins or ends can cause a failover. Fleets at 2 s or more measure nothing, so a handshake must still take under 5 s at the default.

**Tests.** `tests/simulation/test_heartbeat_backoff.py`.
