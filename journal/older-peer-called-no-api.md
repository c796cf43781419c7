# Commands called a peer of 0.2.4 "not a hubfleet API"

**Found by** running the new commands against 0.2.4 on real processes. `status` said that the server is not a hubfleet API, and `updates` and `start` said `Not Found`.

**Cause.** Only signed requests compared the formats.

**Fix.** After an answer that does not decode, or an unknown route, the client reads the peer's status and names the mismatch. Commands that work across releases still do.

**Cost.** One more request on those errors.

**Test.** `test_signed_requests_need_equal_formats_in_both_directions`.
