# `members add` printed a raw error for an incomplete admin directory

- **Found by** a run with 1,000 peers. Without `initial.safetensors`, the error was `[Errno 2]` with two paths.
- **Cause.** The other files of that directory are read, which names a missing one. This one is only linked.
- **Fix.** The error names the file, and says that every peer directory has a copy.
- **Test.** `test_admin_directory_without_the_initial_model_says_where_to_get_it`.
