# Clipped updates of very different norms shared one factor

- **Found by** an independent test of the clients. In round 1, an update of 20 medians got the factor of its site's two updates of 100,000 medians: 1e-5 instead of 0.05.
- **Cause.** Only the relay compared the norms, and by its own medians all three were ordinary. The coordinator accepted any batch whose updates were all clipped.
- **Fix.** The coordinator also returns a clipped batch whose updates exceed their thresholds by ratios more than 8 apart. A relay groups within a ratio of 4.
- **Cost.** That site then uploads one vector per update, as for any other mixed batch.
- **Test.** `test_clipped_updates_of_dissimilar_norms_do_not_share_a_factor`.
