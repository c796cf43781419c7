# A removal through the leaving peer reported too low a roster version

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** A pin overtook the removal, and the leaving peer learned of its commit only from a denial. Its answer had no version, so the command printed and recorded the signed one plus 1, which is the pin's.
  A later `recover` by peers that knew the pin but not the removal would have passed the check for a newer history.
- **Cause.** The denial named the change and its round only.
- **Fix.** It also has the roster version that the removal installed.
- **Not chosen.** A bound from the round is too high, and would refuse a right recovery.
- **Cost.** One more field in `Denied`.
- **Test.** `test_removal_after_a_pin_reports_its_own_roster_version`.
