# The trainer kept its old site after `members update --site`

- **Found by** an independent test: the factory and `context.site` had the old site, and `context.config` the new site's values, also after a restart.
- **Cause.** The site came from `peer.toml`, which no roster change edits.
- **Fix.** It comes from the roster, once the store is open. A move stops the trainer and calls its factory again, since that may have chosen its data by the site.
- **Elsewhere.** Only `run --check` reads the site of `peer.toml`.
- **Cost.** A move discards the training in progress on that box.
- **Test.** `test_trainer_gets_the_new_site_at_once_and_after_a_restart`.
