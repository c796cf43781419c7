# The metrics and `members` called running boxes absent

**Found by** an independent test.

| how it showed | cause | fix |
| --- | --- | --- |
| A box with a failing `fsync` had `PRESENT no`, and its site counted in `hubfleet_absent_sites` | A record's `live_peers` are only the healthy ones | `get_heard_peers` adds those that its report does not list as outages. The log's `sites_absent` uses it too. |
| A cut-off peer exported `down_since` for a box that had returned | The metrics took the latest record as current, and were cached by its hash | Without a quorum the time is `last_heard`, and the cache's key has the quorum. |

**Tests.** `test_site_with_a_disk_error_is_not_absent`, `test_metrics_of_a_peer_without_a_quorum_call_no_box_down`.
