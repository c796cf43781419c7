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
