# The check of a Flower app changed files through functions that were bound earlier

- **Found by** an independent test of the [overlay](flower-check-changed-files.md). `np.savetxt`, `bz2.open`, `tarfile.open`, `from os import remove`, and `torch.save` after an import inside the strategy replaced or deleted the user's file. `np.loadtxt` with a relative path, a lock file and `NamedTemporaryFile` got the app refused.
- **Cause.** The overlay replaced the attributes of `builtins`, `io` and `os`, and of the libraries that were already imported. Other references kept the real functions. A deletion left the overlay's copy.
- **Fix.** It replaces the references in all modules, dictionaries and default arguments, and wraps a native writer after its import. A deletion removes the copy.
- **Rejected.** A list of the standard library's aliases, which would miss the user's own. An audit hook, which can only refuse a call.
- **What stays.** References in closures, classes, `functools.partial` and instance attributes without a dictionary, and the rename of a directory.
- **Cost.** Two passes over the process's objects per check, and two more per native writer.
- **Tests.** Six further operations in `test_strategy_reads_files_but_changes_none`. `test_strategy_reads_a_directory_that_it_has_renamed` is marked as expected to fail.
