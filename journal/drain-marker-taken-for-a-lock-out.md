# A box that restarted during a drain refused updates while it was cut off

- **Found by** a review of [the lock-out's marker](lock-out-lapses.md), and shown in the simulator. The box knew that the lower `max_staleness` had committed, and still answered 503.
- **Cause.** A drain and a denial wrote the same marker, so after a restart both needed quorum contact to end.
- **Fix.** The drain for a lower `max_staleness` writes its roster version, and any later version ends it. An earlier change that the restarted peer adopts does not.
- **Cost.** None. The store version stays: the two earlier contents keep their meaning, and earlier builds read an unknown content as the strictest marker.
- **Tests.** `test_isolated_pair_acknowledges_after_a_restart_during_a_drain`, and for the lock-out `test_earlier_roster_change_does_not_end_the_drain_of_a_marker`.
