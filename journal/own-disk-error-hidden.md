# A peer that could not publish its model called itself healthy

- **Found by** an independent test of monitoring, with a directory in place of `data/model.safetensors`. Other peers named its disk error.
- **Cause.** Its own summary omits the notice, since it gives `storage_error` instead, and that covered only the state file.
- **Fix.** `storage_error` in the API names each failing part of the data directory with its cause, so it agrees with the metric and the notice. **Cost:** none.
- **Test.** tests/monitoring/test_write_failures.py
