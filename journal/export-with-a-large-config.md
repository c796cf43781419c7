# A round with a large config could not be exported

- **Found by** a review of [the limits on config](limits-only-in-the-command.md).
- **How it showed.** Store version 7 committed 70,000 bytes of config from `sign_change`. After the upgrade and `config unset`, `export` of that round and `audit --all` still failed with `got more than 65536 bytes when reading header line`.
- **Cause.** Each model's response has its round's config in a header, and that history cannot change.
- **Fix.** `Client.get_model_file`, which has no use for the config, sends `Hubfleet-Omit-Config`. `export`, `audit` and `model set --round` use it.
- **Options that failed.** An earlier release answers a query parameter with 400. Dropping a large header unasked would give a trainer an empty config.
- **Cost.** One request header. `wait_for_model` still fails while such a config is the current one, until `config unset`.
- **Test.** `test_model_file_downloads_although_its_config_exceeds_a_header`. On real processes, both commands now exit with 0.
