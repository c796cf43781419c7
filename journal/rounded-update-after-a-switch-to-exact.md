# A rounded update exceeded `--max-update-norm` after a switch to `exact`

- **Found by** a review of [the margin for rounding](compact-error-above-half.md#above---max-update-norm). A box that is alone in its site had a deferred update of 0.999 times the bound, which moved the model by 1.08 times the bound.
- **Cause.** The margin followed the precision of the round, and not that of the batch.
- **Fix.** In an `exact` round, each update of a batch whose checksum states rounding errors has the margin too. That covers a rounding by the owner or by a relay. The flag travels with the returned updates, so the peer that repeats the round computes the same limits.
- **Options.** A margin for the whole round would scale exact updates too, and would change when a batch is returned. A margin by base round would need the history of the settings, and scale updates that were never rounded.
- **Cost.** A relay does not predict this margin. If its batch has an update between 0.8 and 1 times the bound, the coordinator returns it, and the site uploads again, once after the switch. `RecomputeRound` has one more field for each returned update.
- **Tests.** `test_update_that_was_rounded_before_a_switch_to_exact_stays_within_max_update_norm` and `test_update_after_a_switch_to_exact_has_the_margin_only_if_it_was_rounded`. The simulator's checker accepts the margin for an update whose base round precedes the switch.
