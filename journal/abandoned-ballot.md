# Peers followed a ballot that its coordinator had given up

- **Found by** `test_peers_stay_active_through_a_partition_shorter_than_the_failure_timeout`, seed 3, after a change of timing: 7 peers reported `isolated` for 0.3 s.
- **Cause.** A challenger stood just after the heal, and then yielded to a delayed heartbeat of the old coordinator that still claimed a quorum. The challenger's followers
  ignored the lower ballot for a whole failure timeout, so neither had a quorum.
- **Fix.** A coordinator that yields to a lower ballot broadcasts a suspicion of its own, which shortens that timeout. No promise or vote changes.
- **Cost.** One broadcast.
- **Test.** That one.
