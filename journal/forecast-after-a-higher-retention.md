# No disk forecast after a higher `--keep-rounds`

- **Found by** a review of the forecast under the new retention.
- **How it showed.** A fleet at round 32 raised `--keep-rounds` from 2 to 30, on a disk with space for 10 more models. `rounds_until_disk_full` stayed null, which means that the disk never fills.
- **Cause.** The forecast took the remaining growth as `keep_rounds` minus the latest round, as if nothing had ever been deleted.
- **Fix.** It subtracts the rounds after the last prune and expiry.
- **Not changed.** The retention can keep up to twice `keep_rounds` while rounds leave the model unchanged. A forecast for that bound would announce a full disk for ever in a fleet that trains
  and never reaches it. The rounds of a pause share one file, and the low-disk warning covers a burst of changes.
- **Cost.** None.
- **Test.** `test_disk_forecast_returns_when_a_higher_keep_rounds_exceeds_the_disk`.
