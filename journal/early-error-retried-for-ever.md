# `Client` repeated an upload that the peer had refused

**Found by** an independent test of the fix in client-loop-under-faults.md: with an outdated token, a 40 MB update over 10 Mbit/s was sent again for ever.

**Cause.** The peer answered 401 and closed before it had read the body. `Client` took the failed send for a lost connection, and read no response.

**Fix.** After a broken pipe or a reset, it reads the response. If there is none, the connection counts as lost. **Cost.** None.

**Test.** `test_error_that_arrives_before_the_body_is_sent_is_raised` in `tests/api/test_client_faults.py`.
