# An outbound-only site kept its own history for 10 minutes after its recovery was undone

- **Found by** an independent test on real processes.
- **How it showed.** An outbound-only site was cut off and recovered by mistake. It suspended the intact fleet, and the operator undid the recovery there.
  With all links up, both sides then committed different models for 583 s. The site acknowledged updates, reported them as committed, and lost them when it rejoined.
- **Cause.** Only the site's `LostPeerDialler` connects the two sides. It waited 600 s after each handshake, on the assumption that a contact only carries a recovery to the lost peers. It also carries one back.
- **Fix.** The dials go on after a contact, one every 2 heartbeats. A dialable site has the same exchange at a higher rate, since the suspended peers dial it. Keeping one connection open was rejected:
  the admission closes a removed peer's connections, and a dead one behind NAT would need its own keepalives.
- **Elsewhere.** The dials also did not start if a dialable survivor was still a member, but down. They now depend on the live survivors. They accept whichever peer of the fleet has the address, since the lost fleet may have replaced its box.
- **Cost.** While lost peers run, each survivor of such a recovery makes a handshake every 4 s, with the signed recovery. An address that a member has taken over is no longer dialled.
  `spec/epochs.pml` allows any contact at any time, so it is unchanged.
- **Result.** The site rejoined 3 s after the undo (real processes, one run).
- **Tests.** `test_outbound_only_site_stops_its_history_soon_after_its_recovery_is_undone` and `test_lost_majority_is_suspended_after_the_only_dialable_survivor_has_failed`.
