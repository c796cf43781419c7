# A change in every round hid that trainers were dead

- **Found by** an independent test: with a `config set` every 15 s and no trainer, `status` was healthy for 12 minutes, and no alert was pending.
- **Cause.** The [exemption for the round of a change](change-rounds-in-monitoring.md) had no bound. It hid a single dead site, and `HubfleetSiteIdle`, in the same way.
- **Fix.** `TrainingHistory` adds up the phases of successive rounds with changes, outside a pause. Once they reach the period plus the collect timeout, that span counts like a round without a change.
  The metrics, the status, the lags and the shares all read the spans from there. The phases come from the records' reports, so no two clocks are compared.
- **Not chosen.** A bound on the number of rounds: changes can come every second. Counting a round that has waited its collect timeout: a faster job never lets one wait.
- **Beside it.** `INCLUDED` and `LATE` were 0% when no round counted, as after a long pause, and are now unknown. `HubfleetSiteIdle` lost its series whenever the site's peers were scraped later than the others, which restarted its 30 minutes.
- **Cost.** A peer knows only the spans since it last started or skipped a round. `included_share` and `late_share` can be null.
- **Tests.** `test_frequent_changes_do_not_hide_that_every_trainer_has_stopped` and its neighbours. The checker has the statement "an idle site"; only the fault name `repeat_changes` puts a change into every round.
