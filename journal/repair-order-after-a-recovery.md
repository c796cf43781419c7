# Rounds with two copies wait while others get their fifth (open)

- **Found by** an independent check of a client record on the final code. Four of six disks were wiped, and `recover` kept all six members.
- **How it shows.** 26 s after the recovery, and after a power loss of the whole fleet, 37 of 158 rounds still had two copies, while 44 had five or six.
  The checker reported that as too few copies. No round was lost, and all had five copies at the end of the run, 81 s later.
- **Cause.** From the order of the copies, not traced: each wiped holder fetches its own rounds in turn, so all holders begin with the same rounds.
- **Not fixed.** It was found after the release's last change of the source, and no fix was tried.
- **Test.** `test_rounds_below_three_copies_are_repaired_before_the_others`, expected to fail.
