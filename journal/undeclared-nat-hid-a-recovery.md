# A returning majority never met survivors behind an undeclared NAT

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** The survivors of a recovery could dial out, and the roster called them dialable. The lost majority returned and was not suspended, so two histories went on. A firewall has the same effect.
- **Cause.** The survivors dialled the lost peers only where the roster showed that the lost peers could not dial them. [Two](moved-survivors-never-met-the-majority.md) [earlier](successors-never-met-the-lost-majority.md) fixes had each added a case.
- **Fix.** In every other case, one live survivor dials a random lost peer every 2 heartbeats. The duty moves on with each round, so a survivor that has failed or cannot dial out holds it for one round.
- **Not chosen.** [Dials by every survivor](outbound-only-sites.md#a-recovery-whose-survivors-are-all-outbound-only) grow with the fleet. A dial-back probe shows only that other survivors can reach a peer, and they may share its LAN.
- **Cost.** After a recovery that removed peers, one connection attempt per 4 s in the whole fleet, or one per round if rounds are shorter, without end.
  A mistaken recovery by removed boxes now also suspends the fleet that had removed them, until one more `recover`. Before, both went on without contact, which
  `test_recovery_by_removed_peers_stops_the_fleet_only_until_one_more_command[False]` asserted. It now requires the suspension, and that the correction keeps the whole history, as its other case does.
- **Test.** `test_lost_majority_is_suspended_by_survivors_behind_a_nat_that_the_roster_does_not_declare`.
