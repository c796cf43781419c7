# A peer that had halted under an older release halted no other

- **Found by** an independent test of the recovery fixes. Lost peers that reached only it committed a second model for round 8.
- **Cause.** Older stores do not keep the signed recovery, and a halted peer neither dialled nor read a denial.
- **Fix.** A halted peer without the proof dials until a member has sent it, and saves it. It reads no other message, and its fence is unchanged.
- **Cost.** Dials for as long as no member answers with a proof.
- **Test.** `test_peer_that_halted_without_the_proof_fetches_it_and_halts_the_others`.

That fix was incomplete. A further independent test forked the history through the first row below. A search for the same mistake found the other rows, and a test reproduced each.

| symptom | cause | fix |
| --- | --- | --- |
| Several such peers never got the proof | They dialled each other, and so occupied the one channel that each kept for all unknown peers | One channel for each unknown peer |
| A peer with an old roster did not ask a new member for the changes | Any silent unknown peer occupied that channel | The same |
| The proof did not pass between halted peers, or from a member to an id beyond its roster | Each end ignored the other's request, whose timeout closed the connection before the proof | A halted peer sends its proof at once, or refuses requests if it has none |
| A peer that halted after a comparison of branches had no proof | Only a denial stored one, and a roster that has reused its id may accept its certificate | It stores the recoveries of that comparison. A peer that is already halted requests them |

**Cost.** A peer with an old roster can fetch the ledger from several new members at once.

**Limit.** Until such a peer has reached one that has the signed recovery, it can halt no other.

**Tests.** `test_several_peers_that_halted_without_the_proof_halt_the_others`, `test_silent_unknown_peer_does_not_block_the_request_to_another`,
`test_proof_passes_between_halted_peers` and `test_lost_majority_halts_through_a_peer_that_only_it_has_enrolled`.
