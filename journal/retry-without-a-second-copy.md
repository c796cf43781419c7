# A retry got 202 after the second copy was gone

- **Found by** an independent reading of the submission. In the simulator, a retry was acknowledged 30 s after the only other holder was wiped.
- **Cause.** The answer relied on the peer that had last confirmed a copy, however long ago.
- **Fix.** A confirmation counts only until a repeated offer fails. Offers repeat every heartbeat, so a loss can go unnoticed for that interval and a request's timeout.
- **Cost.** The retry of an acknowledged update gets 503 while no holder can be reached.
- **Test.** `test_retry_is_not_acknowledged_while_the_update_has_no_second_copy`.
