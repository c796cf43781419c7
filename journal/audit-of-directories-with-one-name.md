# `audit` asked only the last of two directories with one peer name

- **Found by** reading the command, and reproduced on real processes. Given a peer's current and former directory, it skipped that peer. It would not have compared a clone with its original.
- **Cause.** The clients were keyed by name.
- **Fix.** Directories that differ in their API address or token are all asked, and the report adds their paths to the name.
- **Cost.** None.
- **Test.** `test_directories_with_one_peer_name_are_all_asked`.
