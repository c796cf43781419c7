# Hubs with slow disks were replaced one at a time

- **Found by** simulator seed 25002804 on 782c75e: three hubs got disks of 8 s per call, and a roster change waited for over 90 s.
- **Cause.** The progress rule judged only the slowest hub, and each backup doubled the allowance of the next, although all three had been overdue from the start.
- **Fix.** Once one hub has finished, which shows that a hub can be faster, all overdue hubs are replaced in one plan.
- **Cost.** None measured.
- **Test.** `test_overdue_hubs_are_replaced_together`. The seed passes, but other changes had altered its faults before this fix.
