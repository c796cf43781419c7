# Client timeouts and truncated headers

- **Found by** an independent test of the clients: with a paused peer, `timeout=3` took 120 s. A connection lost in the header raised a `FormatError`.
- **Cause.** The deadline was checked only between attempts, and `http.client` accepts the end of the stream as the end of a header.
- **Fix.** The socket timeout is at most the remaining time plus 5 s. A response with neither a length nor a body is a lost connection.
- **Cost and limits.** The timeout applies to each socket operation, so a transfer that keeps progressing may finish later.
- **Test.** tests/api/test_client_faults.py
