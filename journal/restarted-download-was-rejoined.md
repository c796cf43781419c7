# A site went back to a download that it had abandoned

**Found by** CI: `test_commits_sooner_than_the_period_leave_a_site_at_most_two_downloads_behind` failed with 2 of 16 seeds, and with others after each change of timing. All figures are simulated.

**How it showed.** A site of 3 with 24 s per model needed 40 s for its first download.

**Causes.**

1. A commit superseded the delta, and all three peers restarted. But each kept the partial delta for its readers, and the chunks in flight were still added and advertised. That looks like an import that goes on, so the others
   joined it, and abandoned it again. Each time added the same bytes to those discarded, until two peers found a restart too costly. The site then imported two rounds at once, and finally the old one.
2. Only one neighbour still had that delta. It became a hub of the next round, which a catch-up avoids, so the link was idle for 6.5 s.

**Fix.** A superseded buffer is dropped, and its bytes count once. A download that has begun avoids the hubs only if another site offers its chunks too.

**Result.** The longest lag of 18 seeds was 43 to 61 s. The six seeds that were repeated, the worst among them, now have 43 to 46 s, for a limit of 55 s.

**Elsewhere.** A whole model's buffer was always dropped. Prefetched deltas are not advertised.

**Cost.** A neighbour in another site loses a partial source.

**Tests.** That test's seed 6, `test_site_that_restarts_a_download_neither_returns_to_it_nor_imports_two_at_once` (its seed 0 failed before), and `test_download_of_an_old_delta_goes_on_when_its_only_source_becomes_a_hub`.
