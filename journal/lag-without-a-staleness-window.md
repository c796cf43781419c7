# Every site was shown as lagging with `--max-staleness 0`

- **Found by** an independent test of the dashboard in a browser.
- **Cause.** The lag came from the settled keys, and a base round leaves those with its last round.
- **Fix.** The updates of the latest record count too. **Cost:** one pass over them.
- **Test.** `test_site_that_is_in_the_latest_round_has_no_lag_without_a_staleness_window`.
