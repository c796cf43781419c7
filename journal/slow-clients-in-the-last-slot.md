# Two slow clients abort each other in the last transfer slot

**Found by** an independent test of the HTTP API: beside three long downloads, two clients that needed 8 s each preempted each other for 120 s.

**Cause.** The newest slot is aborted after 2 s while a request is queued, and the retry is such a request.

**Tried and undone.** With the doubling limit of a single slot, six trickling uploads lock out a submission (`test_trickling_uploads_do_not_lock_out_a_submission`), which is worse.

**Status.** Open. The two finish once one of the long transfers has. `test_two_slow_clients_finish_beside_three_long_transfers` is expected to fail.
