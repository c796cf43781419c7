# A voted model that stayed unreadable stalled a bare quorum

**Found by** an independent test of the fix in withheld-promise.md: with a permanent `EIO` on that one file, 3 running peers of 5 committed nothing, and none showed an error.

**Cause.** The peer withheld its promise until the file could be read, and never asked for another copy.

**Fix.** It also downloads the model as it would for a vote, which replaces the file. The promise still follows only a verification of the stored model, so the rule is unchanged.
That alone did not pass the original test, whose error followed the path and so hit each new file too. Such a store is not intact, and must give no promise. But the stall had no visible cause,
so the peer now reports a disk error in `status` and `hubfleet_storage_failing` until its next promise or vote. The original script was not rerun after that; the second test below has its fault.

**Cost.** A download for each failed verification. If no other peer has the model, or no copy can be read, the peer still waits.

**Tests.** `test_bare_quorum_commits_although_the_file_of_one_voted_model_stays_unreadable` and `test_peer_that_can_read_no_copy_of_its_voted_model_reports_its_disk` in `tests/simulation/test_disk_outages.py`.
