# Removed boxes acknowledged updates after they were locked out

**Found by** an independent test of access control.

**How it shows.** A site is removed while it is off, and starts again. Within a minute its boxes acknowledge an update, which no round can include.

**Cause.** A denial was recorded only if none was in effect, so the lock-out lapsed for a moment every 60 s, and a client's retries found that moment.
It also lapsed for good if the site was then cut off.

**Fix.** Every denial renews it, and only the log entry is limited to one per minute. `status` and the survey of `recover` read the same value.
A denial also starts a drain, so the peer acknowledges no new update until it has adopted a later round. The first version kept that in memory, and an
independent test of the fix showed that a restart ended it. The next test showed that a drain still acknowledged the retry of a pending
update, so such a drain, and any after a restart, now answers 503 to retries too, and to a request that was already waiting for its second copy.
A roster change ends such a drain only with quorum contact, since it may precede the removal.

**Cost.** A member that a peer on another branch keeps denying refuses updates throughout, instead of for most of the time. A box that restarts during the drain for its removal
refuses them until it hears a quorum. Other drains have [a marker of their own](drain-marker-taken-for-a-lock-out.md).

**Limit.** Removed boxes that have never reached a member still acknowledge updates, which `--accept-update-loss` abandons.

**Test.** `test_removed_peers_acknowledge_nothing_once_they_are_locked_out`, `test_locked_out_peer_acknowledges_no_retry`

## A marker has no roster version

A lease from the marker took the version of the stored ledger, and ended once a newer roster and a quorum's heartbeat had arrived. But the state file can lag the marker, so
the open round may hold the marker's change. New record hashes exposed it in the simulator: a neighbour relayed a heartbeat from 70 ms before a partition, and the restarted peer
acknowledged an update. That lease now only expires, which costs a peer that restarts during a drain 4 failure timeouts and one commit.
