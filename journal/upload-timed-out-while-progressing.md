# An upload that kept progressing timed out and restarted

**Found by** an independent test of `Client` on a slow link. **Cause.** A socket's timeout covers one whole `sendall`, and a tensor was one call.

**Fix.** The body is sent in slices of 256 KiB. **Cost.** 305 calls for 80 MB, and no copy.

**Test.** `test_upload_that_keeps_progressing_outlasts_the_request_timeout` in `tests/api/test_client_faults.py`.
