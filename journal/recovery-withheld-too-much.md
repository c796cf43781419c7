# The wait for a recovery's copies withheld too much

**Found by** an independent test of the fix in recovery-round-without-three-copies.md.

**How it showed.** A voted round that `recover` had kept without its model answered 503 "0 of the 3 copies" for ever, so `rounds` and
`updates` failed. A sole survivor also answered 503 for an update that an ordinary, saved round had included.

**Cause.** The wait assumed that every round without voters has a model to copy. The state of an update was gated by the latest round, not by
the round that included it.

**Fix.** If the recovery's round has another model than its voted parent, the recovery has found that model lost. The parent's record is then
reported once the recovery's round is saved, and its model answers 503 as any missing model does. An update waits only for its own round.

**Cost.** None. A sole survivor still reports no latest round until two more peers run.

**Tests**, in `tests/simulation/test_recovery_survivors.py`: `test_voted_round_is_kept_if_its_model_is_damaged` and
`test_update_of_a_saved_round_stays_committed_while_the_recovery_is_withheld`.
