# `members replace --output-directory` reset `api_address`

**Found by** reading the command, and reproduced: `0.0.0.0:9999` became `127.0.0.1:20005`.

**Cause.** The earlier member's configuration was looked up only in the output directory. That also dropped `listen_address` and `[trainer]`, and applied to `recover --inventory`.

**Fix.** It is also read from `peers/` beside the admin directory, which stays unchanged. If it is in neither, only `--api-address` can supply the address, since the roster lacks it.

**Test.** `test_replacement_into_another_output_directory_keeps_the_api_address`.
