# Each config change stored the config of all sites

- **Found by** an independent test on real processes. With 8 sites of 3,900 bytes each, 45 small changes made a site on 128 kbit/s catch up in 147 s. With 300 such sites, each change added 1.2 MB to the log, and a peer reached 370 MB.
- **Cause.** `Change.config` replaced the whole config, and the log keeps every change.
- **Fix.** The commands sign `Change.config_patch`, which has only the keys that they set or remove. `Ledger.find_config` applies the patches since the last whole config.
  `config` stays valid, for the stored changes and for programs that call `sign_change` with it.
- **Elsewhere.** Pins and members were patches already. `signing_keys`, the settings and `outbound_only_sites` are replaced whole, but only by the admin, and are small.
- **Not changed.** A peer still rewrites `data/changes` for each change, and sends the log to each command. Both are linear in the log, which now grows by about 220 bytes per change. A log of an earlier release does not shrink.
- **Cost.** The config of a round before the latest config change needs a pass over the log.
- **Tests.** `test_config_of_each_round_follows_from_patches_and_whole_configs`, `test_config_change_stores_only_its_own_values`.
