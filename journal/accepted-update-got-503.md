# An update that the coordinator had accepted got 503

- **Found by** the promise check's `black_hole_staleness`: a healthy peer answered 503 three times in 56 s. It was a regression from [the acknowledgement in the last round](last-round-acknowledgement.md).
- **Cause.** After the close time, the coordinator confirmed no update in its last round. The round stayed open for another peer's update, and had accepted this one long before.
- **Fix.** It confirms an accepted update while it has no draft. A failover forgets the batch, but renews the whole wait for it.
- **Cost.** None.
- **Test.** `test_accepted_update_in_its_last_round_is_confirmed_after_the_close_time`.
