# Two slow clients aborted each other's transfers without end

- **Found by** an independent test of the clients. With memory for one transfer, two downloads of 10 s each had not finished after 90 s.
- **Cause.** A queued request aborts the newest slow transfer, so that the older ones finish. A single one is always the newest.
- **Fix.** With one slot, each abort doubles the time that later transfers get, for 10 minutes. Never aborting it would let one trickling client lock the others out.
  A reset after each long transfer was tried first, but a client of medium speed then starves a slower one.
- **Cost.** A slow transfer is restarted a few times, and meanwhile a fast client waits for up to the doubled time.
- **Test.** `test_two_slow_clients_of_one_slot_both_finish_beside_a_fast_one`.
