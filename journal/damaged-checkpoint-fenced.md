# In `compact`, a damaged archive copy of an older round fenced the peer

- **Found by** an independent test, on 9 real processes.
- **How it showed.** One bit flipped in the archive copy of round 2, with 4 the latest. At its next start the peer was fenced with `round 4 is missing or damaged`, although damage to an older round is promised not to fence.
- **Cause.** That copy was also the [checkpoint](checkpoints.md) of round 4's chain, and the start took any failure to rebuild the latest round for damage to that round.
- **Fix.** If the record and the delta of the latest round are intact, the start treats the round as it treats an unreadable one, and as a running peer already treated the same damage: it reports no round, and downloads the model.
  The state file still has every promise and vote. The peer votes only for a model that it has stored and verified, and `recover` does not count it as intact meanwhile.
  A missing file still fences, since it may show a restored store, and so does a broken chain under a vote that has not committed.
- **Rejected.** Checkpoints of their own beside the archive copies: the chain would still depend on one whole file, and on more deltas, so it would break more often.
- **Elsewhere.** An older delta of the chain had the same effect, and has the same fix.
- **Cost.** None found.
- **Tests.** `test_damaged_archive_copy_under_the_chain_fences_nobody_and_is_repaired`. `test_damaged_chain_is_replaced_before_the_next_vote` required the fence in every case, and now requires its presence or absence in each.
