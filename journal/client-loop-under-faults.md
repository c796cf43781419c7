# The documented loop under faults

- **Found by** an independent test of the clients: the loop ended after a cut of 5 minutes, an expired base round, a restart of the peer, and a pause in mid-upload.
- **Cause.** Submissions gave up after 300 s and on a 408, and the loop caught only `ConflictError`.
- **Fix.** `submit_update` and `skip_round` have no default timeout, and retry 408 and 429. The loop handles a refused update and an unknown state.
- **Cost and limits.** A program that relied on the 300 s must pass it. `get_update_status` still fails at once, since commands and monitors depend on that, so a copied loop needs the new `except` clauses.
- **Test.** tests/api/test_client_faults.py, tests/api/test_documented_loop.py
