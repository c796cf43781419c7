# `export` replaced the last copy of an expired round

- **Found by** an independent test, on real processes.
- **How it showed.** The output file held round 2. The asked peer was cut off while `--keep-rounds` expired that round, and reconnected while the command waited for a quorum. The file was replaced.
- **Cause.** The command asked the stale peer for holders, and the quorum then confirmed only the roster version. A prune changes that version, and an expiry does not.
- **Fix.** After the confirmation, the command asks the confirmed ledger whether the round is pruned.
- **Rejected.** Asking for the holders after the confirmation: a peer that has not downloaded a later round yet still lists itself for the round that it holds.
- **Elsewhere.** The other callers of `confirm_roster` sign a change, which the ledger validates at its commit.
- **Cost.** One more request to the local peer.
- **Test.** `test_export_is_not_replaced_if_its_round_expires_until_a_quorum_answers`.
