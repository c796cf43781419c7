# Two slow clients abort each other in the last transfer slot

**Found by** an independent test of the HTTP API: beside three long downloads, two clients that needed 8 s each preempted each other for 120 s.

**Cause.** The newest slot is aborted after 2 s while a request is queued, and the retry is such a request.

**Tried and undone.** With the doubling limit of a single slot for every request, six trickling uploads lock out a submission (`test_trickling_uploads_do_not_lock_out_a_submission`), which is worse.

**Fix.** The limit doubles only for a request that arrives within 30 s after a preemption, as a retry does. The trickling uploads were all queued before the first one, and keep their 2 s.
This rule replaces the special case of a single slot. The raised limit of later requests now also ends after 30 s without a preemption.

**Cost.** While slow clients keep retrying, a fast request waits for up to 15 s behind one of them, or once for the doubled time.

**Test.** `test_two_slow_clients_finish_beside_three_long_transfers`, which was an expected failure.
