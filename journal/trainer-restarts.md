# Restarts after a NaN, and while idle

- **Found by** an independent test of the clients: one NaN batch kept a box out of 28 of 30 rounds. A trainer killed while idle was not reported and cost a round.
- **Cause.** The process survived a NaN with its optimizer state, and only a fit looked at the process. With a closed stderr, printing the traceback also failed before the error was sent.
- **Fix.** The trainer process checks its own delta, and fails on a NaN. The runner checks and restarts the process once a second.
- **Cost and limits.** One more norm per fit. The test of a killed idle trainer required a skipped round, and now requires an update.
- **Test.** tests/unit/training/test_trainer_lifecycle.py, tests/unit/training/test_runner.py
