# A series of changes restarted a download again and again

**Found by** an independent test: the default period, a link that carries the model in 27 s, trainers that submit at once, and a `config set` every 8 s.

**How it showed.** The site held no new round for 129 s, and imported 4.6 models. Without any outage, a site with 20 s per model lagged by 110 s. Before [restarts](return-before-a-commit.md) existed, the first case took 54 s.

**Cause.** Restarts are allowed in the first period of a wait, on the assumption that commits are a period apart. A change's round does not wait for the period. Each comparison counted only the bytes of the current download, so each commit found it less than half done.

**Fix.** The comparison counts the whole wait, at the stated rate, if that is more than those bytes. So a restart never makes the wait longer than two downloads.

**Not built.** A sum of the discarded bytes. It would omit the time for which a round has waited behind an earlier, finished download.

**Cost.** Time in which the link was idle counts too, so a site finishes its download from a slightly earlier point on.

**Also found.** A `model set` during a download is a change of a whole model, also in `compact`: 62 and 63 s at 39.5 s per model. The bound of 1.5 downloads is physical, and the guarantees now name the case. `init` does not warn of it.

**Tests.** `test_commits_sooner_than_the_period_leave_a_site_at_most_two_downloads_behind`, and `test_compact_site_catches_up_in_time_beside_a_rollback`, which is expected to fail.

**A regression of that fix,** found by an independent test. It converted the time of the wait into bytes by the stated rate, which is 1,000 Mbit/s if none is stated, so that such a site never restarted a download and lagged by 70 s.
The rule now counts the bytes that earlier restarts have discarded. `test_site_with_an_overstated_rate_that_returns_before_a_commit_catches_up_in_time` shows it. That site needs 52 s in the simulator, a second above the bound for true rates.
