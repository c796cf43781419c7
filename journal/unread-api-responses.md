# Connections with unread responses escaped the connection limit

**Found by** an independent test of the API's limits: 600 such connections stayed open.

**Cause.** Closing a connection waits for its output, and a closing connection was not counted.

**Fix.** The limit counts and aborts them, and [stalled output](slow-api-download.md) ends any connection. **Cost.** None.

**Test.** `test_connection_with_an_unread_response_is_closed_at_the_connection_limit`.
