# A removal lost a round whose loss had been accepted long before

- **Found by** an independent test, on 10 and 12 real processes.
- **How it showed.** One holder of round 1 was removed with `--accept-round-loss 1` while the other four were off. They returned, and the round had 5 copies again.
  A later removal of those 5 did not name the round, and the fleet lost it.
- **Cause.** `explain_refusal` exempted every round that any earlier change had accepted. An acceptance says that a round *may* be lost, and it was read as proof that it is.
- **Fix.** The exemption needs evidence from the present: every member has answered, and none lists the round.
- **The same mistake elsewhere.** `UpdateOutcomes._fetch_index` is the only other reader of the accepted ranges. It answered 410 for a committed update of such a round whenever the holders were off,
  and a holder of the update logged its outcome as unknown. It now answers 503, unless all 5 assigned replicas state that they lack the record.
- **Rejected.** No exemption at all: one lost round would refuse every later removal once, also in a fleet that is fully reachable. A ledger entry for a repaired round: the repair commits nothing, so the entry would lag.
- **Cost.** While any member is silent, a removal names a lost round again, and must be repeated with the option.
- **Tests.** `tests/simulation/test_accepted_round_loss.py`.
