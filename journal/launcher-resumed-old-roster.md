# `cluster up` resumed the members of round 0

**Found by** an independent review of the launcher, and reproduced by removing a member, deleting its directory, and adding one of another name.

**How it showed.** The launcher tried to run the deleted directory, and failed.

**Cause.** It compared the number of directories with `--peers`, but took their names and the quorum size from the genesis roster.

**Fix.** It runs the directories that exist, and takes the quorum size from the peers' statuses. There is no cost.

**Test.** `test_directory_resumes_after_a_member_was_exchanged_for_one_of_another_name`.
