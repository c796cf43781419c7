# A peer that had halted under an older release halted no other

- **Found by** an independent test of the recovery fixes. Lost peers that reached only it committed a second model for round 8.
- **Cause.** Older stores do not keep the signed recovery, and a halted peer neither dialled nor read a denial.
- **Fix.** A halted peer without the proof dials until a member has sent it, and saves it. It reads no other message, and its fence is unchanged.
- **Cost.** Dials for as long as no member answers with a proof.
- **Still open.** A further independent test showed that several such peers dial each other, and so occupy the one channel that each keeps to an unknown peer. None then reads a member's denial.
  No fix was tried yet. `test_several_peers_that_halted_without_the_proof_halt_the_others` is expected to fail.
- **Test.** `test_peer_that_halted_without_the_proof_fetches_it_and_halts_the_others`.
