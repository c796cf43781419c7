# Means of more than 64 metric names

- **Found by** an independent test of the clients: with 40 of 100 names per box, 13 to 17 of the 64 recorded means were wrong in each round.
- **Cause.** Each relay kept its own 64 names, so the coordinator averaged a name over only the batches that had kept it.
- **Fix.** Every level keeps the first 1,024 names by length and text. A name that is among the first of the round is among the first of every batch, so its mean is complete. Only the coordinator selects 64. Keeping all names was rejected: a large site could exceed the frame limit.
- **Cost and limits.** A batch carries up to 1,024 metrics instead of 64. Beyond 1,024 names in a round, a long name is omitted even if all boxes report it.
- **Test.** tests/unit/core/test_metric_means.py
