# Hung disks in one site delay an acknowledgement (open)

**Found by** the promise check's `stream_hung_disks_exact`, with real processes. The three other disks of a site and a hub's disk hung, and the intact peer answered 503 three times, over 48 s.
Nothing was lost, and a retry was safe. The check allows a 503 only for a request that starts within 30 s of a fault.

**Cause.** A peer with a hung disk answers pings and probes, so the owner learns of it only by the timeout of a copy, and tries its replicas one or two at a time.

| simulated, all other disks of the site hang | 1 neighbour | 2 | 3 | 3 and the first hub |
| --- | --- | --- | --- | --- |
| Seconds to the acknowledgement, in 0.4.0 and now | 10 | 25 | 40 | 48 |

**No fix has been tried.** A probe that fails while the disk has an overdue operation would rule out all hung replicas at once.

**The check's limit** was raised to 45 s for this fault, after the manual's time to notice a lost copy. That sentence does not cover acknowledgements, so the limit is 30 s again, and the scenario can fail.

**Test.** `test_update_is_acknowledged_in_time_although_the_other_disks_of_its_site_hang[True]` is expected to fail.
