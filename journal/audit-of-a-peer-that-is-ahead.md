# `audit` compared a peer that was ahead of its source with nobody

- **Found by** an independent test on real processes.
- **How it showed.** An isolated box of a lost majority was at round 10, and the recovered fleet at round 9, with other models. `audit --all` counted the box as compared, and found no violation.
- **Cause.** Each peer was compared at its own latest round, and the source is the highest peer that hears a quorum.
- **Fix.** A peer that is ahead is asked for the source's last round. If it reaches no holder, the hash in its ledger is compared. A peer that has neither is listed as skipped. Records form a chain, so one equal hash covers all earlier rounds.
- **Elsewhere.** A peer at a round that the source had pruned was not compared either. The source's ledger now gives that hash.
- **Cost.** One or two requests for each peer that is ahead.
- **Tests.** `test_isolated_peer_ahead_of_the_source_is_compared`, `test_peer_at_a_round_that_the_source_has_pruned_is_compared` and `test_peer_ahead_that_cannot_be_compared_is_skipped`.
