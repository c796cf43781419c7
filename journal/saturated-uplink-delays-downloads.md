# A site with a saturated uplink lags although its downlink is fast

- **Found by** an independent check of a client record on real processes. A site of 6 boxes has an uplink of 256 kbit/s, a 400 KB model and 2 s rounds, and each box submits an update for every round.
  With no fault, its boxes lacked a committed round for 64 to 99 s, which breaks promise P4.
  With the default timing, 3 boxes and a 16 MB model, the site still lacked round 1 after 110 s, when the run ended.
- **Likely cause**, from the code. Each peer paces its own uploads, and the batches of different base rounds leave through different relays. Together they fill the uplink's queue, where the requests for chunks wait too.
- **Open.** Two small changes each had one run of 200 s. With every upload request waiting up to a failure timeout for the peer's download, the longest lag was 79 s. With a minimum window of 8 KiB it was 83 s.
  A third suspended the uploads for the whole download whenever their requests took over 2 s. In one run each, the lag was 28 s with the default timing and 66 s with 2 s rounds.
  It was rejected: `slow-site-stated-rate-too-high` uploaded too few batches, and a site that always downloads could upload nothing until its updates expire. A bounded pause is untested.
  A window that the site shares needs a new message.
- **Test.** `test_site_with_a_saturated_uplink_and_a_fast_downlink_catches_up_in_time` is expected to fail. The simulator needs 128 kbit/s to show the lag, and no test covers the default timing.
