# A large renewal request had an undocumented error code

**Found by** an independent test of the API's limits: `request_entity_too_large` instead of `body_too_large`.

**Cause.** `/v1/certificates` is the only route that leaves the limit to aiohttp.

**Fix.** It translates that error. **Cost.** None.

**Test.** `test_large_renewal_request_has_the_documented_error_code`
