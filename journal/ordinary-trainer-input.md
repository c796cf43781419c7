# Ordinary input that was refused

- **Found by** an independent test of the clients: `parse_args()` failed. Reviews added tied weights stored once, mapped data sets, and long non-ASCII metric names.
- **Cause.** The child processes left their arguments in `sys.argv`, every alias was required, the memory limit counted file pages, and aiohttp allowed request lines of 8,190 bytes.
- **Fix.** The arguments are removed, an alias takes the stored tensor, the limit counts anonymous and shared memory, and a request line may have 72 KiB.
- **Cost and limits.** Each API connection can buffer a longer line.
- **Test.** tests/unit/training/test_trainer_lifecycle.py, tests/unit/training/test_adapter_fidelity.py, tests/api/test_request_limits.py
