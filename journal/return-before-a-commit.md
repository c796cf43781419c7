# A site that returned just before a commit needed two downloads

**Found by** an independent test with the default settings, 80 MB and 17 to 20 Mbit/s.

**How it showed.** The site finished a model that had been outdated since its fifth second, and lacked the new round for 74 s. `init` had not warned.

**Cause.** A download in progress was always finished, because a peer that always restarts never holds a round. `init` counted one download.

## The bound

A model takes D seconds on the link, and a round's change takes C, which is D in `exact` and about D / 10 in `compact`. The next round commits at time t of the download.

| choice | the longest time without some committed round |
| --- | --- |
| Restart with the new model | t + D, for the old round |
| Finish, then take the change | D + C - t, for the new round |

The better one is worst at t = C / 2, which gives **D + C / 2**. No schedule does better: no byte of the new round exists before t, and the old round needs either its own D or the new round's.
The change cannot lower that in `exact`, where it is as large as the model. If the period is shorter than D, a restart is outdated in turn, and the bound is D plus the changes of one download, at most 2 D.

## Fix

At a commit, a peer compares the two times, in bytes that its site has and lacks, so that all peers of a site decide alike. It restarts only in the first period of its wait, and only if the stated link carries the new download in one period.
`init` and `members` warn from the same bound plus the timeouts: from D = 28 s in `exact`, 40 s in `compact`, and 21 s with short rounds.

| tried | result |
| --- | --- |
| One restart for each held round | A returning peer's ledger advances in several steps, which used the restart up before any byte had arrived. |
| Ignoring the chunks in flight | With 32 chunks it restarted at 57% of the time, and took over 60 s. Two chunks now count as imported. |
| Never joining a superseded import of the site | With a link slower than stated, two peers imported different rounds at once. |

**Result.** Real processes, D = 37.6 s, a commit after 5 s: 74.2 s before and 46.5 s after (one run each). Simulated with D = 37 s and commits after 4 to 30 s: 45 to 55 s.

**Cost.** A restart discards up to half a model. More fleets get a warning, among them that of the test: its link cannot meet 60 s for every t, so its check that `init` is silent contradicts the bound.

**Tests.** `tests/simulation/test_catch_up_deadline.py`: `test_site_that_returns_before_a_commit_...` and `test_site_with_a_slower_link_than_stated_finishes_a_download`. `test_commit_during_a_download_counts_towards_the_catch_up` covers the warning.
