# Joined new peers of a recovery waited for a survivor after a restart

- **Found by** an independent test of `recover --inventory` on real processes. The new peers had joined, and restarted before the first vote, with the only survivor lost. Four of five peers were intact, none voted, and `recover` refused.
- **Cause.** Until that vote, every quorum read needed a survivor. The survivors need only know that some new peer has started, since they then vouch for none.
- **Fix.** A quorum read needs no survivor once its registry has the activation of a new peer, which follows a registration with one.
- **Cost.** None.
- **Tests.** `test_joined_new_peers_restart_without_the_survivors_before_the_first_vote`, and the configuration `recovery` of spec/founding.pml, with a witness of such a registration.
  `two_survivors` cannot reach one, since each of its quorums has a survivor. Searches with 3 new peers did not finish in 100 s.
