# Hung disks in one site delayed an acknowledgement

**Found by** the promise check's `stream_hung_disks_exact`, with real processes. The three other disks of a site and a hub's disk hung, and the intact peer answered 503 three times, over 48 s.
Nothing was lost, and a retry was safe. The check allows a 503 only for a request that starts within 30 s of a fault.

**Cause.** A peer with a hung disk answers pings and probes, so the owner learned of it only by the timeout of a copy. After 10 s it started a backup on the next replica.
If neither made progress, the younger copy was projected to finish first, took over, and waited 10 s for its own backup. Each hung replica so cost 15 s.

**Fix.** Before a backup, the sender asks the next replica to complete a durable write (`ProbeDisk`). If that takes over half a heartbeat, it asks all the others at once. The backup goes to the first in the usual order that has answered.

| simulated, all other disks of the site hang | 2 neighbours | 3 and the first hub | 5 |
| --- | --- | --- | --- |
| Seconds to the acknowledgement, before | 25 | 48 | 40 |
| Now | Under 15, so the first request succeeds | Under 15 | Under 15 |

**Not built.** A refusal by a peer with an overdue disk operation. It knows that only after 6.5 s, and only once it has been given something to write, so the delays would still add up.

**The same mistake elsewhere.** A copy that waited for a hub's hung disk passed its deadline, and the sender then counted its own uplink as slow, which kept its site from the hubs' election for 10 rounds.
That verdict now needs bytes that still move to another site, so an outage does not cause it either.

**Cost.** A backup starts one round trip and one write of the state file later, or up to a request timeout if no disk answers. A large update that a hung replica has buffered, and whose backup needs over 5 s, can still wait for that replica's disk timeout.

**The check's limit** was raised to 45 s for this fault, after the manual's time to notice a lost copy. That sentence does not cover acknowledgements, so the limit is 30 s again.

**Tests.** `tests/simulation/test_hung_site.py`.
