# One missing round emptied `rounds` and `updates`

- **Found by** an independent test of the operator's commands, on real processes.
- **Symptom.** With a recent record lost on every peer, both commands listed nothing, not even expired updates.
- **Cause.** The first unavailable record ended the command before it printed its table.
- **Fix.** They list everything else, name the omitted rounds, and then exit with 1. A lost connection to the peer still ends them at once.
- **Cost.** The commands wait for the search of each unavailable round.
- **Test.** `test_missing_round_is_an_error_after_the_other_rounds_are_listed`.
