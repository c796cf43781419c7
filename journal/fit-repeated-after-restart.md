# `fit` runs again for one base round after a restart

**Found by** an independent test of the clients under faults: 9 times. No update was doubled, but a trainer that consumes data sees the round twice.

**Cause.** Only the runner's memory knows the last base round. A stored update prevents the repetition, so it happens only when the first result was lost, or was a skip.

**Tried and undone.** Commit 67f6668 stored the base round's record hash before each `fit`, and skipped that round after a restart. The test passed. But every
peer starts `fit` right after a commit, so any restart of a whole site lost that site's round, and a restart of the fleet gave an empty round that waited for its
collect timeout. The tutorial's `cluster up --directory` showed it: its first round had no metrics. An interrupted `fit` must be either repeated or lost, and
losing the training is worse.

**Status.** Open. `tests/launcher/test_trainer_restart.py` is expected to fail.
