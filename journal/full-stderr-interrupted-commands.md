# A full stderr interrupted the commands

- **Found by** an independent test of the commands with stderr on a full disk. `certificates renew` ended before it installed a certificate.
- **Cause.** Progress lines, notes and warnings were plain `print` calls, whose `OSError` ended the command, in `members` and `recover` also after the commit.
  Python's last flush of the unwritten text then replaced the exit code by 120.
- **Fix.** They all go through `print_diagnostic`, which ignores a write error. Text that stderr has not taken by the exit is discarded.
- **Cost.** Those lines are lost. A command that cannot write its result to stdout still fails, after it has finished its change.
- **Test.** `tests/launcher/test_unwritable_stderr.py`.
