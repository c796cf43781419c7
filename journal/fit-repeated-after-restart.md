# `fit` ran twice for one base round after a restart

**Found by** an independent test of the clients under faults: 9 times. No update was doubled, but a trainer that consumes data saw the round twice.

**Cause.** Only the runner's memory knew the last base round.

**Fix.** Before it calls a user's `fit`, the peer stores the base round's record hash in `data/trained`. An older store lacks the file, which means no round.

**Cost.** One small durable write per round. A box that restarts during `fit`, or before its update is on disk, contributes nothing to that round.

**Test.** `tests/launcher/test_trainer_restart.py`.
