# Repeating a committed update's request gave 422 after a new layout

- **Found by** an independent test: the repeated request got 422, which the documented loop prints as refused, while the update's state was `committed`.
- **Cause.** The API decoded every body with the current layout.
- **Fix.** It uses the layout of `base_round`, also for the size limit. That gives the update's id, and the answer follows from the records as for any closed key: the same id, or 409 for other content.
  An update that was never settled gets 202 and the state `model_replaced`, as it already did if its shapes fit. A body with the new tensors and an old base round gets 422.
- **Elsewhere.** `GET /v1/rounds/N` already used that round's layout, and shares the lookup. The built-in trainer never outlives its layout.
- **Cost.** None for a current base round.
- **Test.** `test_repeated_request_gets_the_answer_of_its_update_after_a_change_of_the_tensors`.
