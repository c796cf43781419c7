# The trial of another architecture ended a tie

- **Found by** an independent test. A fleet with a tied embedding and head tried a model with that embedding and no head, and returned with an export that has no declaration. After one round in `compact`, 12,564 of 12,800 tied values differed.
- **Cause.** The search for inherited ties stopped at the latest declaration that shared any tensor name with the file.
- **Fix.** Each tie is decided by itself: it ends only at a later declaration that has all its tensors, and omits it. Rollbacks use the same search.
- **Cost.** None.
- **Test.** `test_tie_outlasts_a_model_that_lacks_one_of_its_tensors`.
