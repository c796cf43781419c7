# Updates that `model set` rejected were in no listing, log or counter

- **Found by** two independent tests. At 4,000 peers, `hubfleet updates` listed 0 of 4,132. Only `GET /v1/updates/ID` knew, and a `--trainer` user has no ids.
- **Cause.** A replacement closes the keys with one number, so no record lists them. The log of the replicas took only expired and lost updates, and the owner's tracker was in memory, which the restart for a new layout ends.
- **Fix.** Each replica adds the update to its durable log before it deletes the file, with a limit of 1,024 that expiries do not share. The owner also logs and counts it, once, even if it was submitted after the replacement.
  `hubfleet updates` asks every member for each listed round that has a new model, shows the updates under that round, and names the members that did not answer.
- **Options.** A notice in the heartbeat, as for an expiry, would come from every peer at once. A list in the record would miss each update that has not reached the coordinator, which before the round opens is all of them.
- **The counts.** `rounds`, `sites` and the dashboard counted only the records' rejections. They now add the result of the same survey, which runs in the background and is kept per replacement. A command waits for it for at most `request_timeout`, since 1,200 silent members would hold it for minutes, so in an outage or a large fleet its first count can be too low. It is repeated after 30 s at the earliest, and an open dashboard doubles that interval each time.
- **Elsewhere.** The other way to close a key without a record is an expiry, which was reported. An update that a recovery abandons has no outcome, and that command says so.
- **Cost.** One request per member for each replacement in the listed range.
- **Tests.** `test_replaced_update_is_listed_logged_and_counted_once` and `test_updates_of_a_site_that_returns_much_later_are_rejected`, and `tests/monitoring/test_replaced_updates.py`.
