# A slow majority committed rounds faster than they left it

**Found by** an independent test (11 of 21 peers on 128 kbit/s), and by every such fleet of `experiments/thin_site_sweep.py`. All figures are simulated.

**Cause.** A site that is a quorum goes on committing during its outage. Afterwards it is the only source, and all other sites import through its one uplink at once.
Its rounds need no link, so each of those sites chased another round, and they could share nothing. They stayed too far behind to be elected, so that state lasted.
Each reader also asked every gateway of the site at once, for whole ranges, and repeated any list of delta steps that took over 6.5 s.

**Fix.**

- While the coordinator's site is too slow for a hub, the round stays open until the parent round has reached a faster site, for at most 60 s. A gateway reports that with `Flag.EXPORTING`. Once a faster site coordinates, the majority's own downloads pace the rounds.
- A reader has two small requests at a time to such a site, for random chunks that no faster neighbour offers. So the readers pass most chunks on to each other. One without a fast source dials one, even if no record lists it as live.
- A list of steps is awaited while it advances, covers only the unknown rounds, and ends where the whole model is cheaper.
- An isolated peer dials a thin site only while it hears no heartbeat.

| fleet, longest lag | before | handshakes limited | round held open | all |
| --- | --- | --- | --- | --- |
| 6 of 11 on 128 kbit/s, 21 kB, period 5 s | Over 120 s | 56 to 70 s | 18 s | 19 s |
| 9 of 17 on 256 kbit/s, 166 kB, period 0 | Over 120 s | Over 120 s | 32 s | 23 s |
| 6 of 11 on 128 kbit/s, 95 kB, period 10 s | Over 120 s | 83 s | 66 s | 48 s |
| 6 of 11 with an uplink of 2 Mbit/s, 5.3 MB, period 300 s | | | 107 s | 34 s |

**The bound.** After a long outage the whole model must cross that uplink once. `init` checked only downlinks, and now warns if that upload and the timeouts exceed 60 s.

**Not built.** Ranking the other sites as importers, as the peers of one site are ranked. They would also have to follow each other's choice of a round.

**Cost.** A round that a slow site coordinates waits for its parent's export. If no faster neighbour can store a round, each round takes 60 s longer, within promise P5.

**Tests.** `test_other_sites_catch_up_after_the_outage_of_a_slow_majority`, `test_slow_majority_keeps_committing_while_its_neighbours_can_store_no_round`,
and `test_fast_sites_catch_up_after_an_outage_of_a_majority_site_on_a_slow_link`, which was an expected failure.

## The wait also held fleets without a slow majority
**Found by** an independent test, with real processes: 8 peers in 5 sites, whose two fast one-box sites fell to 150 kbit/s. The healthy quorum's rounds took 27 to 47 s at a collect timeout of 10 s,
and `status` said that each closes within 0 s.

**Cause.** The flag depended only on the coordinator's stated rate. But a quorum of several sites needs their links for each round, and has several uplinks to export it.

**Fix.** `Roster.find_exporting_site` also requires a slow site that is a quorum. Fleets with one behave as before, and `status` and the table of closes now state that wait.
The coordinator applies that condition. A first version applied it to the peers' flag, whose missing responses shifted the timing of
`test_commits_sooner_than_the_period_leave_a_site_at_most_two_downloads_behind[3]` to a lag of 60.5 s, for a limit of 55 s. That test's bound does not hold in general:
it fails with 2 of 8 seeds, and with 1 of 8 in 0.4.0. In the failed run the first download took 40 s instead of 24 s, and the cause of that is not known.
The heartbeat's deadline is unchanged, since the relays time their batches by it.

**Tests.** tests/simulation/test_export_wait.py: 2 rounds in 120 s before, and at least 8 after (simulated).
