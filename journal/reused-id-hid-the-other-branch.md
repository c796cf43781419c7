# A reused peer id hid the other branch

**Found by** an independent test of the [provisional certificates](uncommitted-enrolment.md), on real processes. A cut-off majority and
`recover --inventory` each enrolled a box with the same id. The majority reached only that new member, and went on committing.

| symptom | cause | fix |
| --- | --- | --- |
| The lost majority did not halt | It denied the new member's certificate like a superseded one, and closed the connection before it had read the signed recovery. Earlier, only a lower generation had that effect. | A certificate that does not stem from the id's enrolment is treated like an unknown id: served nothing, asked for its ledger, and then denied. The signed recovery of such a peer counts if it continues the receiver's timeline. |
| Two boxes that did not accept each other exchanged no recovery | Each waited for the other's ledger until the connection timed out | Such a request is answered with the recovery |
| A lost box whose row the recovery had enrolled earlier did not halt | Only a lower generation than the recovery's counted as another box | Any other generation does |
| A fork was not reported through a box with a reused id | The same denial | The same fix. On another branch, that id is listed as `#7`, and `recover` does not take it for the member. |

**Cost.** A directory whose enrolment never committed is denied after a few round trips, not at once. No format changes.

**Rejected.** Believing a removed or superseded certificate: a halted box could then stop the side that the operator has kept.

**Limit.** Without a recovery, two boxes that both do not accept the other's certificate compare no records.

**Tests.** tests/cluster/test_reused_peer_ids.py.
