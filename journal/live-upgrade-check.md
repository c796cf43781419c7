# An upgrade of a running fleet from the previous release

Every earlier check of `hubfleet upgrade` went from this code to a copy of it with higher version numbers, and every check of an earlier release stopped the fleet first.
The scenarios [`live_upgrade_*`](../promise_check/feature_scenarios/live_upgrade.py) start 12 real peers of c853500a (store version 7, wire version 10), and were written by someone who wrote none of the fixes in between.

- **Versions.** `--old-source` reports the version of the checker's own installation, so the scenario builds both trees with the versions in their `pyproject.toml`.
- **A vote across the releases.** The release is removed from every box between the survey and the commit, so that the old one goes on. One peer short of a quorum then votes for a signing key's config, and the release is installed again.
- **Result.** All four variants passed with no change to the product. Each has about 110 rounds and 1,200 included updates, and the longest gap between commits was 7 to 15 s.
- **What an upgrade costs.** An exact fleet of the old release has its momentum only in memory. The first step after the switch therefore has none, and its record says `is_momentum_lost`. A compact fleet keeps it.
- **An error of the check.** `upgrade_history` failed `ledger`, which expected an `unchanged_round_count` in the rounds of 0.3.0. That scenario had not recorded its upgrade.
  Each one now does, and the exemption covers only the updates whose base round precedes it.
- **A second one.** One of 8 runs failed `metrics` during the old release's recovery. A peer went from `recovering` to `isolated` and back between the two statuses around a scrape, as its client's record shows.
  Such a scrape is now exempt, and only if the client saw that state in that interval.
