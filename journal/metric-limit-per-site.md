# The limit of a metric followed each site's median

- **Found by** an independent test of the clients: with two of a site's three boxes on the other side of the limit, valid values were dropped and diverged ones averaged in.
- **Cause.** Each relay left out the outliers among its own inputs. Splitting an [evenly divided batch](faulty-metric-in-small-batches.md) covered only a tie.
- **Fix.** A batch carries each update's value and count, and only the coordinator applies the limit. The split is gone.
- **Cost.** About 13 bytes per update and metric in a batch's manifest.
- **Test.** tests/unit/core/test_metric_means.py
