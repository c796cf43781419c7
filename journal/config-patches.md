# Each config change stored the config of all sites

- **Found by** an independent test on real processes. With 8 sites of 3,900 bytes each, 45 small changes made a site on 128 kbit/s catch up in 147 s. With 300 such sites, each change added 1.2 MB to the log, and a peer reached 370 MB.
- **Cause.** `Change.config` replaced the whole config, and the log keeps every change.
- **Fix.** The commands sign `Change.config_patch`, which has only the keys that they set or remove. `Ledger.find_config` applies the patches since the last whole config.
  `sign_change` turns a whole `config` into its differences, so programs that pass one gain as well. Stored changes replay as they are.
- **Elsewhere.** Pins and members were patches already. `signing_keys`, the settings and `outbound_only_sites` are replaced whole, but only by the admin, and are small.
- **Not changed.** A peer still rewrites `data/changes` for each change, and sends the log to each command. A pin has 193 bytes, so one in every round for a year gives 20 MB, which a command replays in 0.4 s. A log of an earlier release does not shrink.
- **Result.** On real processes, the peak memory after 100 changes beside 300 overrides is 120 MB.
- **Cost.** The config of a round before the latest config change needs a pass over the log.
- **Tests.** `test_config_of_each_round_follows_from_patches_and_whole_configs`, `test_config_change_stores_only_its_own_values`.
