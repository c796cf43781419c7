# The rule for the last 1% closed empty rounds

**Found by** a review, and shown by an independent test: 99 of 100 peers skip, and one trains for 60 s.

**How it showed.** 20 empty rounds committed during the training, and the update then got 422 as too stale. With 99 peers the round waited.

**Cause.** The rule stops waiting for the last 1%, so that they do not delay the others' updates. It did not ask whether any update had arrived.

**Fix.** It applies only once one has. The rule for the last 5% already had that condition.

**Cost.** If the only contributor hangs, the empty round closes at the collect timeout, as in a smaller fleet.

**Test.** `test_last_percent_is_left_behind_only_once_an_update_has_arrived`.
