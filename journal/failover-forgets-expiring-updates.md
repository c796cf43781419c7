# One coordinator's death expired a connected site's updates

**Found by** an independent test of the round's fixes, in 3 of 5 runs with `--max-staleness 0`.

**Cause.** A new ballot learns of expiring updates only from responses. A site whose link was busy with its upload missed the liveness check, so the round
looked complete and closed.

**Tried and undone.** A later ballot waited for every silent peer of the previous round that could own such an update. An independent test showed that this
missed a site that had just returned, ended at the collect timeout, and waited for dead peers without an update.

**Fix.** Each heartbeat names the owners of the expiring updates, and a successor starts from that set. Only an update that
is reported again may override the latest close: an independent test showed a commit gap of 634 s for the inherited updates of a dead site.

**Cost.** Wire protocol version 5. A heartbeat grows by 18 bytes, and by one bit per peer while an update is in its last round. A successor waits up to 13 s
for an inherited update that nobody reports any more. The larger heartbeat alone makes 2 of 6 seeds of the 280 kbit/s case in `test_slow_hubs.py` expire their
updates, against 0 of 6. Real processes already did, so that case is now expected to fail.

**Left open,** and [fixed later](expiry-wait-across-failovers.md). An update that no heartbeat has named to the successor yet, or that is in its last round only because a recovery extended the window.
Delaying each 202 until a heartbeat has left was not tried. A restart of the majority forgets the owners too, and expired updates in 2 of 2 runs.
The fix makes each successor repeat the wait for a dead site's update: with 6 restarts of the coordinator a round took 234 s instead of 42 s. It stayed, since an
expired update is worse. The death of another hub's site still gave a gap of 635 s, since its updates were reported in that ballot.

**Test.** tests/unit/core/test_round_silent_owners.py
