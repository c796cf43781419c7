# Reads of old models delayed a slow site's catch-up

- **Found by** a review of the transfers that bypass the pacer, and then shown in the simulator. With two readers on each of two peers, a model of 36 s had not arrived 60 s after its commit.
- **Cause.** Archive repairs waited for the download of a new round, and clients' reads did not. Each read has one chunk in flight, and a slow site's import has two.
- **Fix.** Before each chunk from another site, a read waits while the download would take over 15 s at its mean rate.
- **Rejected.** Waiting for every download, as repairs do. With short rounds a site always downloads, so a read would get one chunk per round even where P4 has slack.
- **Cost.** A read can take one download longer. In a site that always lags and needs over 15 s per model, it advances only between downloads, and can exceed the `request_timeout` of `Client`.
- **Test.** `test_reads_of_old_models_leave_a_slow_site_time_to_catch_up`.
