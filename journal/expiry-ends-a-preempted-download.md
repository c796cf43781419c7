# Retention ends a download that is waiting for its turn

**Open.**

- **Found by** an independent test of the downloads that take turns. With one transfer slot, `--keep-rounds 3` and rounds of 4 s, two clients that each needed 16 s had no model after 120 s. Release 0.5.0 served them in 33 and 47 s.
- **Cause.** A download holds no model between its turns, and nothing keeps its round. The next turn finds the round deleted, and the client starts again with the newest.
- **Why the turns stay.** Before them, two slow clients aborted each other for ever under the default settings. This case needs a retention that is shorter than one download.
- **Not tried:** keeping the file open between turns, which a model that is stored as deltas does not allow, or keeping the round on the disk until the download ends.
- **Test.** `test_preempted_download_finishes_although_its_round_expires`, which is expected to fail.
