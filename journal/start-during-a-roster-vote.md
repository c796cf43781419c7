# A peer that started during a roster vote stopped reporting its round

- **Found by** 3 of 34 simulator seeds of a test that starts a peer during that vote.
- **How it showed.** The peer reported its round, and then none, so a request for the latest model briefly failed.
- **Cause.** The commit of the change outdates the quorum read (rule S6). The peer repeated it as if it had just started.
- **Fix.** A peer that has caught up once goes on reporting its round, as it does without a quorum. It still does not vote meanwhile, and a fence still withholds the round.
- **Cost.** Its state is `isolated` instead of `recovering` during that read.
- **Test.** tests/simulation/test_start_during_change.py.
