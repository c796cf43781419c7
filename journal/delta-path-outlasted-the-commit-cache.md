# A path of deltas broke once it had outlasted 8 commits

**Found by** an independent test: deltas of 48 kB for a model of 4.8 MB, rounds of about 2 s, and a site of 3 on 2 Mbit/s that had missed 40 to 80 rounds.

**How it showed.** Some catch-ups took 61 to 151 s and imported three models or more, although the deltas were smaller than one.

**Cause.** The steps of the rounds that commit during a catch-up came from the store's cache of 8 commits. From then on each commit evicted one, which broke the path until a neighbour had answered `ListSteps`.
Meanwhile the site requested the whole model and dropped its prefetched deltas. Those requests cannot be withdrawn, and delayed the next answer.

**Fix.** `find_path` keeps the steps that it has used with those from the neighbours, until their rounds are held. Like those, they are used only if their hashes lead to the ledger's model.

**Not built.** A larger cache of commits, which would only move the limit, and holds whole records.

**Cost.** Up to 256 steps in memory while a peer lags. A peer that skips a record still has to ask for the steps around it.

**Test.** `test_path_outlasts_the_cached_commits`.
