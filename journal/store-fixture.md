# A stored fleet as a test fixture

Later versions must open the stores of earlier ones, and only bytes that a release wrote can show that they do. `tests/fixtures/store-v1` is a fleet of
4 peers from release 0.1.0, with 5 rounds and one unsettled update. `store-v2` also has a roster change and signed updates.
`python -m tests.compatibility.write_fixture DIRECTORY` writes one for a new release.

| problem | rejected | chosen |
| --- | --- | --- |
| Every record's hash covers the roster's addresses, and tests run in parallel | A network namespace needs privileges. Rewriting the addresses changes the bytes under test. | Loopback addresses and ports that nothing else uses, under a lock that ends with its process |
| Private keys | Committing them. Issuing certificates with the current code would not test the old format. | The committed certificates are signed again with keys that the test derives from the directory names, and keep every other field. Fresh keys would invalidate the stored signatures. |
| A copied store is fenced | | `hubfleet prepare-move` before the copy |
| Git keeps no modes or empty directories | An archive file hides the content from review | The test sets the modes, and a peer creates its directories |

The second choice works while a roster names a key's generation and not the key itself.

## The fixture of version 4 was older than the release

A comparison of the stored types showed that `store-v4` predates six fields that commit `5ce3872` writes with the same version: `State.claim_id` and `halt_proof`,
`Registry.claim_ids` and `displaced`, `Change.extends_window` and `Roster.extended_rounds`. No fixture had a recovery, or the files `incarnation`, `expired` and `ancestry`.

`5ce3872` wrote `store-v4-recovered`, which has all of them. `claim_id`, `claim_ids` and `displaced` are empty in it, as in a fleet whose registrations have ended without a conflict.
`test_fixture_of_the_current_store_version_has_every_field` encodes its files again and compares the bytes, so a further field in the state file fails a test.
It cannot see a field that is omitted at its default, or one inside a signed change or a record's body.
