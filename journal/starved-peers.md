# No ping found a starved hub or relay

- **Found by** `grey-400.toml` on [separate machines](release-on-4000-peers.md#grey-failures-on-400-peers). A hub that ran for 40 ms of each second was replaced after 12 s, by the senders' reports. The other boxes of its site then missed a round.
- **Cause.** Such a process answers every ping within a second. Each late answer refutes a suspicion and lengthens the timeouts of the whole fleet, so after two of them no ping is late, neither a hub's nor a relay's.
- **Fix.** The process measures itself. After each ping it sleeps for 0.1 s. If that takes over 0.5 s, in which it got under 10% of a core, it repeats the sample, and three in a row make it *starved*. Its pings and answers say so.
  The coordinator replaces a starved hub, senders go around a starved relay, and it states `UNSTABLE` in the election.
- **If many are starved,** as on one overloaded host, a starved peer ignores the others' statements, a ballot replaces at most `hub_count` hubs, and a replacement needs a comparable link.
- **What failed.** With the status `INELIGIBLE`, a fleet in which every peer was starved had 2 of its 3 hubs.
- **Rejected, by reading.** Comparing the hubs' ping times, or the event loop's delay alone. A hub of 4,000 peers that is busy with handshakes looks the same, and so does one behind a satellite link. Only the CPU time tells them apart.
- **Limit.** A starved coordinator finishes its round. It is not elected again.
- **Cost.** One timer for each ping. An idle fleet sends none.
- **Tests.** `tests/simulation/test_grey_hubs.py`.
