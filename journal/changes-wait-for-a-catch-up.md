# A change committed a second model during a slow download

**Found by** an independent test of `model set` in `compact`, and by [the sweep of deadlines](sweep-of-deadlines.md) for a slow majority (seeds 2000000145 and 2000000147). All figures are simulated.

**How it showed.** A site with 40 s per model lagged by 62 s, although `init` had not warned. A fast site that imported from a slow majority restarted its download at each of two commands, and had 6 of 17 chunks after 59 s.

**Cause.** [The bound](return-before-a-commit.md) of `init` assumes one commit in each period, with the change of an ordinary round. A command commits at once, as often as the operator likes, and `model set` changes a whole model.
Against arbitrary commits no schedule beats two downloads. The wait for [a slow majority's export](slow-majority.md) also ended for any change.

| option | result |
| --- | --- |
| Warn from two downloads, in both precisions | Not built. 80 MB would need 30 Mbit/s instead of 16 in `compact`, although the fleet itself chooses the time of these commits |
| Stage the model at every live site first | Not built. It covers `model set` only, and delays it for a whole download even if no site lags |
| The coordinator accepts no change while a slow link carries the latest round | Chosen |

**Fix.** A peer sets `Flag.CATCHING_UP` while it downloads the latest round, if its stated link carries one model in 60 s but not two with the timeouts. The coordinator refuses a change while a live peer has that flag,
or while a slow majority exports, and the command shows the site. The submitting peer asks for that during the first 60 s only, so no site can block a change.

**Cost.** A command, also a rollback or a revocation, can take up to 60 s longer in a fleet with such a site. Other fleets are unaffected. One more flag bit changes the wire format.
A second slow site that returns late in such a wait can still meet the commit in the middle of its download.

**Tests.** `test_compact_site_catches_up_in_time_beside_a_rollback`, which was an expected failure, `test_series_of_new_models_leaves_a_site_one_download_behind`,
`test_change_waits_for_a_minute_at_most_for_a_site_that_does_not_catch_up`, and seed 2000000147 of the sweep.
