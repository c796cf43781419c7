# No renewal was possible after `init` under a clock that was ahead

**Found by** an independent test of the certificates: every member answered that it has a later certificate.

**Cause.** The new generation exceeded only the roster's, which is 0 for a member from `init`.

**Fix.** It also exceeds that of the certificate which signed the member's answer. The stand-in member of an older test signed with the requested generation,
which no member has yet, and now signs with its current one. **Cost.** None.

**Test.** `test_renewal_supersedes_a_certificate_from_a_clock_that_was_ahead` in `tests/security/test_credentials.py`.
