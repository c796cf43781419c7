# A site that restarted without its trainer was "healthy, still training"

- **Found by** an independent test: for 368 s.
- **Cause.** The fleet learnt of it only from 3 rounds without the site's update. The peer itself knows that nobody has asked it for anything.
- **Fix.** A peer without `--trainer`, of which no client has asked for a training or a model, submitted or skipped, sends a notice from 2 failure timeouts after its start, outside a pause.
- **Not chosen.** Reporting a client that has been silent for a round: one that reads the stable path, or trains for long, is silent too. A client that dies later is still named after 3 rounds.
- **Cost.** After a restart of its peer, a client in the middle of a training is named until it submits. **Test.** `test_site_that_restarts_without_its_trainer_is_not_healthy`.
