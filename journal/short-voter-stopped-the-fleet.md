# A voter with memory for under two models stopped the fleet for good

- **Found by** the test of [an earlier fix](voted-round-blocked-a-rollback.md), as its remainder. After a `model set` and the loss of a peer during a vote, the remaining quorum needed a box that could not download the proposal. Nothing committed, not even a rollback.
- **Cause.** Every download filled a buffer of the model's size, although rule S3 only needs the model on the disk.
- **Fix.** Such a peer [copies the proposal](../src/hubfleet/archive/proposal_copy.py) to its disk one verified chunk at a time, checks the SHA-256, syncs the file and votes. It starts only once the proposal has waited for a failure timeout, so that ordinary rounds cost it no traffic. The rules of voting are unchanged.
- **Rejected.** A buffer that maps a file: it counts against `ulimit -v`. Voting without the model breaks S3.
- **Elsewhere.** Serving, verifying and archiving a stored model already work in constant memory.
- **Cost.** One request at a time, so a model of 80 MB takes 77 round trips. A failed attempt starts again at the first chunk.
- **Test.** `test_rollback_commits_after_the_loss_of_a_peer_during_a_vote` with one buffer, which was an expected failure. The independent test on real processes now passes with room for one model.
