# A Flower serverapp's seed reached every client

**Found by** an independent test. `LocalDpMod` added the same, predictable noise on every box.

**Cause.** The `ServerApp` ran in the trainer's process.

**Fix.** It runs in a process of its own. Restoring the generators of `random`, NumPy and PyTorch would have missed other libraries, and other global state such as the default dtype.

**Cost.** The `serverapp` is imported twice more at each start.

**Test.** `test_seed_of_the_serverapp_does_not_reach_the_client`.
