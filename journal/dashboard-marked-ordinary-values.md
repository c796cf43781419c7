# The dashboard marked ordinary values, and missed an infinite loss

- **Found by** an independent test: a loss of 0.2305 against 0.2287 got the same mark as a tenfold one, and an infinite loss got none.
- **Causes.** The page marked the value that was farthest from the median, by a rule of its own. A value that is not finite was dropped like a missing one.
- **Fix.** `site_comparison.py` decides, and the page only displays. A value stands out if its distance from the median exceeds both 7.5 median absolute deviations and a smallest relevant distance, which is 20% for a metric.
  The deviation alone fails when most sites are equal, since it is then 0. The distance alone marks half of a fleet with uneven data. Every such site is marked, not only the worst.
- **An infinite loss.** Keeping infinities in the statistics would pass a test that submits 1e39, but not help: a trainer's NaN or infinity is removed before the update is sent.
  So the statement is `missing_metrics`, the round's metrics for which the site's latest update had no finite value. That is marked if at least as many sites have one.
- **Limits.** Of two sites, both are marked. One box's NaN is invisible if its neighbours report a value. A site that has missed many rounds of a steep curve can stand out, since its mean covers other rounds. The records keep only 8 names for each of 300 sites.
- **Tests.** tests/monitoring/test_site_comparison.py, `test_dashboard_marks_a_loss_only_if_it_stands_out` and `test_dashboard_marks_an_infinite_loss`.
