# A transient read error removed intact rounds for good

**Found by** an independent test that made `pread` fail with `EIO` for 15 to 45 s on running peers.

**How it showed.** Rounds with 5 intact copies answered 503 until a holder restarted. If the errors covered the close of a round on all peers, nothing committed again.

**Cause.** `EIO` counts as damage, so the file left the index, and only a start read it again. Since one error makes a peer verify its whole archive, the outage reached every
round. A model that a peer had voted for also fenced it, and a fenced quorum needs `recover`.

**Fix.** A damaged file still leaves the index, so it counts as no copy and is fetched again. Until it is replaced or removed, it is also read again from the device, at growing
intervals of up to 30 heartbeats, and returns to the index if its hash is right. After `EIO` on a voted model, the peer gives no promise until it has that model again. That is
as safe as a fence, since to the protocol it is a silent peer. A missing file or a wrong hash still fences.

**Cost.** A file that stays damaged, and that no other peer has, is read once per 30 heartbeats.

**Limit.** A peer that starts during the errors is still fenced. If a majority does, the fleet needs `recover`: `test_fleet_continues_after_a_transient_read_error_during_the_start_of_all_peers` is expected to fail.

**Tests.** `test_round_returns_after_a_transient_read_error_on_all_holders`, `test_fleet_continues_after_a_transient_read_error_on_all_peers`.
