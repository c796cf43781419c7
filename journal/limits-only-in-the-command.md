# Only the command enforced the limits of a change

- **Found by** an independent test on real processes. A signing key signed 70 kB of config through `sign_change`. Every `Client` then failed on the model's header, and that round could not be exported.
- **Cause.** Only `config set` checked the 4,096 bytes.
- **Fix.** `apply_new_change` checks a change that has not committed, in `sign_change`, in the peer that receives it and in the coordinator. The replay does not, so whatever has committed stays valid, and an oversized config may shrink.
- **Elsewhere.** It also refuses what only the commands' parsers kept out: unprintable keys, values that are not finite, and a pin for a site without members. All sites together may have 2 MiB, which the size of one change used to bound.
  The peer that receives a change also checks its settings and members by the rules of `members update`, before it offers the change.
- **Cost.** One encoding of the config per offer of a config change.
- **Tests.** `test_limits_hold_for_a_change_that_no_command_has_checked`, and its neighbours in `tests/unit/core/test_controls.py`.
