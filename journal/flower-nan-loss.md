# A NaN loss stopped a Flower client from training

**Found by** an independent test of the adapters: `KeyError` in every round.

**Cause.** The check for a second metric named `loss` used the loss as its default, and a NaN differs from itself. It came with the fix of colliding metric names.

**Fix.** It tests for the key. **Cost.** None.

**Test.** `test_flower_client_with_a_nan_loss_still_trains`.
