# `audit` reported a round without holders during its prune

- **Found by** an independent test of the operator's commands, in 2 of 12 overlaps.
- **Cause.** The search for holders checked for a prune only before it began.
- **Fix.** It checks again afterwards and answers 410, as the searches for a record and a model do. That costs nothing.
- **Test.** `test_search_for_holders_reports_a_prune_that_commits_meanwhile`.
