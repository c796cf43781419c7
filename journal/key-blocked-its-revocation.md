# A signing key in use blocked its own revocation

- **Found by** an independent test on real processes. While a job ran one `config set --signing-key` after another, `keys revoke` was refused up to 15 of 15 times with "another change replaced that version".
  A hand-over that took longer than the interval between an evaluator's pins could never commit.
- **Cause.** A change was valid for one roster version only, and the coordinator kept the first that it was offered.
- **Fix.** A change has a priority: a key's, the admin's pins and config, and the admin's other changes. It stays valid across changes of a lower priority, and displaces one that the coordinator has not proposed yet.
  - `Roster.change_base` has the digest from before the latest pins and config changes, and the lowest base version of each priority. A commit raises that of its own priority, so nothing commits twice.
  - The rounds of the changes in between do not count towards `last_round`. Twelve of them take only 30 s.
  - The attempt, the update drain's lease and the archive's hand-over pins outlast them too. A prune that a new pin contradicts is refused, and its flooded order ends.
  - A change that replaces the whole config, and a recovery, still need their own version.
- **Rejected.** Signing again in the command restarts the hand-over with each pin. Refusing the key while the admin waits stops the evaluator for hours, and each round's coordinator would have to learn of it.
- **Elsewhere.** An evaluator that pins with the admin key blocked removals in the same way, hence three priorities. Of two changes of one priority, the loser is still refused.
- **Cost.** 45 bytes in the roster. `POST /v1/changes` also answers with `roster_version`, which is no longer the signed version plus 1.
- **Tests.** `tests/simulation/test_signing_keys.py`, `tests/unit/core/test_controls.py`.
