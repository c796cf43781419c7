# A recovery locked out peers that were connected through others

**Found by** an independent test of the roster commands. Of 7 healthy peers, the asked one reached four only through its neighbours.
`recover --yes` removed those four and exited with 0. In the same state, `start` advised `recover`.

**Cause.** Both commands dial each member directly, and took a failed dial for a lost peer.

**Fix.** Each report lists the survivor's overlay links. `recover` refuses if a link leads to a member without a report, or if the asked peer hears
a quorum. The links also protect a survivor of a minority, which has no coordinator. Forwarding the requests would not, since routes need one.
`start` accepts the asked peer's quorum contact as proof that the fleet runs.

**Cost.** Links and promises outlive a lost peer, so a survey right after the loss waits up to 3 failure timeouts and asks the survivors again.
If no survivor can dial all the others, the operator must repair a path or stop a peer.

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_running_majority_behind_other_peers_is_not_locked_out`
- `test_survivor_that_only_other_survivors_reach_is_not_locked_out`
- `test_start_through_an_indirectly_connected_peer_finds_the_fleet_running`
