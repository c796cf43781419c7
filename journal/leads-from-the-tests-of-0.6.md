# Leads from the independent tests of release 0.6.0

None is confirmed as a bug, and none has a test. They come from reading, unless a run is named.

| area | lead |
| --- | --- |
| Catch-up | In one run whose NAT also dropped idle flows inside a site, an `active` box stayed at one round for over 75 s, although its neighbours had the next |
| Commands | `audit --all` waits one request timeout per round behind a slow member: a run with 102 peers was ended after 5 minutes |
| Symbols | Each empty round gets symbols of its own. After `model set` shrinks the model, a refresh of old symbols may encode the whole model for each range |
| Updates | Wiping both peers that have a replaced update's id drops it from `hubfleet updates`, although its state stays right. A removal does not hand over the list of expired updates. `StoreReplacedUpdates` has no timeline check |
| Rounds | In the simulator, uploads to a removed hub were retried for 10 s. A change that closed a round between two updates left sites one round late for two rounds. In 1 of 29 real runs, updates stayed one round late after a slow start |
| Links | A sender takes a hub's slow downlink for its own slow uplink. Holders, `audit` and a removal can count too few copies while dials are deferred. Timeouts to dead boxes start that deferral. The second call of `call_or_dial` does not retry a busy peer |
| Upgrades | Old and new boxes probably give a Flower app different rounds while an upgrade spreads |
| API | About 15 slow downloads on one transfer slot could exceed a client's timeout. A retry's limit has no bound, so one slow upload can hold the only slot beyond the queue's 30 s |
| Not tested | Power cuts during the archive's deferred sync, long histories in fleets with symbols, and Flower's SuperLink runtime |
