# `upgrade` reported a timeout as a commit

- **Found by** a review.
- **How it showed.** If the asked peer already ran the release, and the order did not commit within `--timeout`, the command printed `The fleet has committed release ...` and exited with 0. No other box switched.
- **Cause.** A peer can switch before it answers, so the command took the peer's release as evidence of the commit. That holds only if the release has changed.
- **Fix.** The command reads the peer's release before it signs the order. A peer that already runs it does not restart, and answers in the command's own formats.
- **Elsewhere.** No other command infers a commit from the status.
- **Cost.** One request.
- **Test.** `test_only_a_switch_of_the_peer_shows_that_an_unanswered_order_has_committed`.
