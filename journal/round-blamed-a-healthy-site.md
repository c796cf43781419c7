# A round named a healthy site, or none, for a dead site or a stopped majority

**Found by** an independent test. The last row was found by the [simulator's check](monitoring-checker.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A site was killed just after a commit, and the last healthy arrival was named | The round waited for the liveness check, and a peer that never answers is never "awaited" | `prepare` and `collect` record the silent peers for which they wait |
| A majority was stopped for 30 s, and no site was named | The coordinator that proposes has not seen the outage: it was stopped too, or started afterwards | A peer that was restarted or paused says so in a notice for that round. The report names those sites if the others are no quorum. A coordinator's own pause is `failover`. A stop after the proposal goes into the next report |
| An outage of the whole fleet was missing from the duration if the coordinator had downloaded the parent | Only a peer that loaded the parent from its store can tell that the commit time is an estimate | Such a peer says so in a notice |
| The dashboard and the metrics named a site for a phase of 0.0 s | Only the command had that rule | It is in `RoundEntry.compute_times` |
| A round waited 6 s for a site, lost a hub, and named the last site to send again | Only the last collection was recorded | The longest one is |

Notices were chosen over heartbeat fields because they cost nothing without a stop, and the protocol does not read them. A quorum that a partition has split names no site: no peer knows which side was at fault.

**Cost.** New notices in the wire format: 8 to 16 bytes per heartbeat of a restarted peer, for one round.

**Tests.** `test_round_names_a_site_that_is_killed_just_after_the_previous_commit`, `test_round_names_the_sites_of_a_majority_that_was_stopped`,
`test_round_includes_an_outage_although_its_coordinator_has_downloaded_the_parent`, `test_round_names_no_site_for_a_phase_that_is_printed_as_zero`.
