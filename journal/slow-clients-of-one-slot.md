# Two slow clients aborted each other's transfers without end

- **Found by** an independent test of the clients. With memory for one transfer, two downloads of 10 s each had not finished after 90 s.
- **Cause.** A queued request aborts the newest slow transfer, so that the older ones finish. A single one is always the newest.
- **Fix.** With one slot, a request that has aborted another gets twice that one's time. Later ones keep up to half of the queue timeout. Never aborting it would let one trickling client lock the others out.
  The first version doubled the time of all later transfers, and an independent test showed that a slow client then locked out a fast one.
- **Cost.** Two slow transfers are restarted a few times, and a third client waits once for up to the doubled time. A fast client that asks all the time still starves one that needs over 15 s.
- **Test.** `test_two_slow_clients_of_one_slot_both_finish_beside_a_fast_one`, and `test_slow_client_of_one_slot_never_locks_out_a_fast_one`.
