# A failover forgot, repeated or overextended the wait for an expiring update

**Found by** independent tests of [the earlier fix](failover-forgets-expiring-updates.md), on real processes with `--max-staleness 0`.

**Cause.** A successor inherited only the owners, and only if a heartbeat had named them. Every plan then began the whole wait again,
and one report in a ballot let an update override the latest close for the rest of that ballot.

| symptom | fix | real processes, one run each |
| --- | --- | --- |
| Each successor repeated the wait for a dead site | A heartbeat separates arrived from missing updates, and has the rest of the wait for the latter. A new plan, under any ballot, continues that wait and adds one failure timeout. A report renews it in full | 56 s instead of 234 s |
| A hub's site died after a late close, and the round missed P5 | Only an update that a holder has reported within 19.5 s overrides the latest close | 544 s instead of 635 s |
| A failover within one heartbeat of the 202 expired the update | The coordinator confirms the wait only after a heartbeat has named the update. Fleets of under 64 peers send that heartbeat early | Simulated only |
| A restart of the majority expired updates | A coordinator that has lost the round's heartbeats takes each member with an unsettled last-round key for an owner, until it responds | Nothing expired |
| An update that a recovery had extended was not inherited | Heartbeats name the base round too | Unit test only |

**Rejected.** Storing the awaited keys needs an fsync on a quorum before each 202, and a new store format. Presuming owners at every failover was undone
before, since it waits for dead boxes without an update.

**Cost.** Wire protocol version 6. A 202 in an update's last round takes up to one heartbeat longer. After a restart of the majority, or of a coordinator
that succeeds itself, an absent box can keep one round open until 32.5 s after its collect timeout or early close.
The other message sizes shift every simulated run: `capacity/sweep-70-percent` misses its throughput on 4 of 12 seeds instead of 3. On the further one, seed 0,
an update with a large sample count now leaves its site alone, which costs a second upload. That was [fixed later](needless-second-upload.md).

**Open.** Past the latest close, a site that is silent for 19.5 s counts as dead. With a failover at 534 s and an outage of 20 s, its updates expired
in a round of 554 s, before and after this fix. The coordinator cannot tell that outage from a dead site, and the wait for a dead site is what missed P5.
`test_late_failover_waits_for_the_accepted_update_of_a_site_with_an_outage` is expected to fail.

An update that was acknowledged without its coordinator, as in an earlier round, is still forgotten if that coordinator fails within one heartbeat of the first report, and its site then stays silent.
`test_successor_waits_for_an_acknowledged_update_that_was_reported_just_before_the_failover` is expected to fail.

**Tests.** `tests/unit/core/test_round_silent_owners.py`, `tests/simulation/test_last_round_failover.py`.
`test_successor_waits_for_an_update_that_was_awaited_just_before_the_failover` now starts its failover when the heartbeat that releases the 202 has left.
The simulated test starts it at the 202 itself.
