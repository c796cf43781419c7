# A slow model download was aborted on every retry

**Found by** an independent test of the HTTP API: a client on 256 kbit/s never received a 4 MB model.

**Cause.** The 30 s stall timeout covered a whole write, which waits until megabytes have left the kernel's buffer.

**Fix.** Each connection is aborted once it has had pending output for 30 s without an acknowledged byte (`tcpi_bytes_acked`). A write has no timeout of its own. **Cost.** One timer per second and connection.

**Test.** `test_download_is_aborted_only_without_progress`.
