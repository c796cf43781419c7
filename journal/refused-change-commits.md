# A change was reported as refused, and committed

**Found by** reading the code, and reproduced in the simulator.

**Cause.** Only the asked peer's memory knew that the open round had the change. After a restart it could refuse that change.
The command also passed on any other error in mid-command, such as a 401, as if nothing had changed.

**Fix.** The command marks each repeated request. A peer that does not know such a change assumes that the open round has it, and
refuses only after that round. Any other error after the first request says that the outcome is unknown, and keeps the new directories.

**Cost.** After a restart of the asked peer, a refusal can wait for up to two rounds.

**Tests.** `test_restarted_peer_refuses_no_change_that_the_open_round_has` in `tests/simulation/test_change_outcomes.py`, and
`test_rejected_token_after_the_first_offer_leaves_the_outcome_unknown` in `tests/unit/test_roster_commands.py`.
