# A recovery made a revoked signing key valid again

- **Found by** an independent test on real processes. `keys revoke` committed while a minority was cut off, the majority was destroyed, and after `recover --abandon-newer-history` the key could pin again.
- **Cause.** The recovery's change kept the survivors' `signing_keys`.
- **Fix.** A recovery that may abandon a committed change revokes every signing key, and names them in its preview and its report. That is one whose survivors miss some quorum, one after a fork, and one with `--abandon-newer-history`.
- **Rejected.** Recording revocations in the admin directory: after a disaster it is often a backup or a second copy, which nothing can tell from the current one.
- **Elsewhere.** A recovery without a quorum removes every peer that does not answer, so a removed or revoked peer returns only as a survivor. The admin directory refuses that without `--abandon-newer-history`, as before.
- **Cost.** After such a recovery, each automated job needs a new key.
- **Tests.** `tests/simulation/test_recovery_of_changes.py`.
