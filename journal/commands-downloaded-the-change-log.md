# Each command downloaded the whole log of changes

- **Found by** an independent test. With 100,000 rounds and 10,000 pins, each command fetched 3.1 MB and replayed it, and `audit` did so several times.
- **Cause.** The only route to the ledger was the checkpoint of a new member: every signed change, and the hash of every round.
- **Fix.** `GET /v1/ledger/head` returns the roster, the latest commit and the changes that need the admin key. `audit` names the round from which it needs hashes. The class `LedgerHead` lacks the log, so the type checker finds a command that would need it. A peer's own searches of the log use the same short list.
- **What still grows.** The roster has one entry per version, and the set of unchanged rounds one bit per round. The record's digests cover both, and the command recomputes the digest that it signs, so they must travel. They are compressed, which leaves [300 bytes](long-history.md) for 10,000 regular pins.
- **Unchanged.** `members add` and `recover` write a new peer's directory, which needs the log and the hashes to prove later rosters and branches to others. `tensors` reads the log from the local disk.
- **Rejected.** A cache in the admin directory: a signing key has none, and each command would still replay it.
- **Tests.** `test_ledger_that_a_command_downloads_does_not_grow_with_each_replaced_pin`, which was an expected failure, and `tests/unit/core/test_ledger_head.py`.
