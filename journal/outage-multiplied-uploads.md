# A short outage multiplied a slow site's uploads

- **Found by** an independent test of failovers. With `--max-staleness 0`, an outage of 10 s on an uplink of 200 kbit/s expired updates in 1 of 5 runs.
  In 12 further runs none expired, but 4 needed 169 to 179 s instead of about 55 s, with failing handshakes.
- **Cause.** An owner leaves a relay that makes no progress for 13 s, and the outage counted. Each owner then sent its update out itself, and to another relay, while the first relay
  went on. Up to four copies shared the uplink, and the requests that keep the round open timed out behind them.
- **Fix.** The timeout stops while no heartbeat arrives, and starts again after a silence of 10 s.
- **Result.** 16 of 16 real runs took 50 to 68 s, without an expiry.
- **What failed.** Only stopping it: 17 of 18 runs took 52 to 66 s, but one took 302 s, since the relay needed the rest of the timeout to dial again.
- **Cost.** A relay that is really stalled is left later by the length of a failover, or by up to 13 s after an outage.
- **Test.** `test_site_uploads_one_batch_across_an_outage_in_its_last_round`.
