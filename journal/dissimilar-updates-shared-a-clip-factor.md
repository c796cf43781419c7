# Clipped updates of very different norms shared one factor

- **Found by** an independent test of the clients. In round 1, an update of 20 medians got the factor of its site's two updates of 100,000 medians: 1e-5 instead of 0.05.
- **Cause.** Only the relay compared the norms, and by its own medians all three were ordinary. The coordinator accepted any batch whose updates were all clipped.
- **Fix.** The coordinator also returns a clipped batch whose own factors differ by a ratio above 8. A relay groups norms within a ratio of 4, relative to their thresholds.
- **The first version** compared those relative norms too, which a large count lowers. Once [such a count stayed in its batch](needless-second-upload.md), a test of the fixes
  found that an update of 17 medians got 0.0036 instead of 0.059, beside one of 280 medians with 99 median counts.
- **Cost.** Near the floor, similar norms can have such factors too. That site then uploads one vector per update, as for any other mixed batch.
- **Test.** `test_clipped_updates_of_dissimilar_norms_do_not_share_a_factor`, `test_clipped_update_does_not_share_the_factor_of_a_far_larger_one_with_a_large_count`.
