# A removal counted a copy that its holder no longer pinned

- **Found by** `test_rounds_are_handed_over_again_if_their_new_holder_is_wiped_before_the_commit`, after a change of timing: one round had 2 copies when the removal committed.
- **Cause.** The repeated check kept a confirmation if its holder still listed the round. A holder that was wiped or restarted has no pins, so it can list a recent round and then delete it.
- **Fix.** A confirmation is kept only if its holder lists the round as pinned. Otherwise the round is handed over again.
- **Cost.** One more listing from each confirmed holder in a repeated check, and a field of `ListRounds`.
- **Test.** That test.
