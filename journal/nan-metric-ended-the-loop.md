# A NaN metric ended the documented loop

- **Found by** an independent test of the documented `Client` loop, with the loss as a metric.
- **Cause.** `Client` wrote `NaN` into the JSON of `metrics`. The peer answered 400 for malformed JSON, and the loop handles only the 422 of a NaN update.
- **Fix.** `Client` leaves such a metric out, as a trainer's peer does. It has no other JSON parameter with floats.
- **Cost.** None.
- **Test.** `test_client_omits_a_metric_that_is_not_finite`.
