# A destroyed site loses its acknowledged updates

**Found by** reading the design, and shown in the simulator. Both copies of an update are in one site until its batch is uploaded. If the site's disks
are destroyed sooner, the update stayed `deferred` without holders for a day, like one whose holders are only off. **The loss is still open.**

## Attempts to prevent it
One simulated run of 30 minutes each: 80 MB, default settings, a site of 8 boxes with a 10 Mbit/s uplink, and three fast sites. The figures are of the slow site.

| the 202 waits for | median time to the 202 | updates included in 6 rounds |
| --- | --- | --- |
| A second copy in the site, as now | 0.7 s | 48 |
| A second copy in another site | 654 s | 16 |
| The commit | 290 s | 48 |

- A copy in another site costs one model per box on the uplink, which then loses two thirds of the site's updates.
- Waiting for the commit costs no traffic, but saves no update: the same ones are destroyed, before their 202 instead of after it. Each
  request would end in minutes of 503, no update would ever be deferred, and a cut-off site could acknowledge nothing.
- No rule can keep the update of a cut-off site that is then destroyed, since no byte has left it. P3 lets such a site acknowledge.

## The report
When no usual holder has a copy, `GET /v1/updates/ID` asks every member, and stops at the first that is silent or has any data of the key. If there is none, the state has `is_lost`.
That needs the site to be re-imaged or removed, since a destroyed box cannot be told from one that is off. In a fleet with any absent box it is not reported.
The state stays `deferred`: `rejected` is final, and the same request can still get the update included.

**Tests.** `test_update_of_a_destroyed_site_is_reported_as_lost` and `test_update_with_an_unreadable_copy_is_not_reported_as_lost`.
`test_acknowledged_update_survives_the_destruction_of_its_site` is expected to fail.
