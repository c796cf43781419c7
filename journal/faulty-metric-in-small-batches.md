# A faulty metric in small batches

- **Found by** an independent test of the data path: with two sites of two, losses of 1e30, 1, 1 and 1 gave 2.5e29.
- **Cause.** Each sum compared only its own inputs, a batch counted as one value, and of two values neither is an outlier.
- **Fix.** A batch counts once per update in the median. A relay whose inputs are evenly split sends two batches, so that the next level decides.
- **Cost and limits.** One more upload from such a site. A batch whose majority is faulty is left out of that metric as a whole.
- **Test.** tests/unit/core/test_metric_means.py
