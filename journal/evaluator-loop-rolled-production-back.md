# The manual's evaluator loop rolled production back

- **Found by** an independent test that followed the manual: on a fleet that served round 6, the loop pinned round 1.
- **Cause.** The loop kept the best score in a variable that began at 0, and `rounds --follow` first replays 20 rounds. No test ran it.
- **Options.** Starting from the pinned round's score fixes the start only. The variable is wrong again after any pin by the operator, and the replay
  releases once more a round that the operator has withdrawn because it failed in the field.
- **Fix.** The loop has no state. It begins at the current round, and compares each candidate with the round that is pinned at that moment. Without a pin it does nothing, so `model unpin` also turns it off.
- **Cost.** Two exports and evaluations per round instead of one, and the operator pins the first round.
- **Tests.** tests/manual/test_evaluator_loop.py extracts the loop from the manual. All three tests fail with the old loop.
