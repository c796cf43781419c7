# A voted model that stayed unreadable stalled a bare quorum

**Found by** an independent test of the fix in withheld-promise.md: with a permanent `EIO` on that one file, 3 running peers of 5 committed nothing, and none showed an error.

**Cause.** The peer withheld its promise until the file could be read, and never asked for another copy.

**Fix.** It also downloads the model as it would for a vote, which replaces the file. The promise still follows only a verification of the stored model, so the rule is unchanged.
**Cost.** One download. If no other peer has the model, the peer still waits.

**Test.** `test_bare_quorum_commits_although_the_file_of_one_voted_model_stays_unreadable` in `tests/simulation/test_disk_outages.py`.
