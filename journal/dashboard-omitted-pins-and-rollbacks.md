# The dashboard omitted pins and rollbacks

- **Found by** an independent test: a site that was pinned to round 5 was "up to date" at round 27, and a rollback looked like a round in which every trainer had failed.
- **Cause.** The overview had neither pins nor changes, and the page's words for the lag of a site's *updates* read as a statement about its *model*.
- **Fix.** The overview has each site's pinned round, a label for each round's change, and the rounds of `model set`. The page shows them in the sites, the timeline and the table of rounds, and interrupts the learning curve at a new model.
  It says "pinned to" and not "serves", since only the notice `pinned round not served` tells whether the file has arrived.
- **Elsewhere,** seen in a browser on 9 real peers and 300 generated sites:
  - A cut-off or removed peer showed its last round as the committed one, and the hubs of its own side as those of the next round. It now says "Last known round" and "Unknown", and "last heard" where it cannot know of an outage.
  - A page that stayed open through an upgrade kept the old scripts. It now reloads when the release changes.
  - The table of rounds omitted a recovery, which has no times.
  - Metrics of 1e308 or 5e-324 gave axes of NaN, and a name of 63 characters pushed the other columns out of view.
- **Cost.** One more decoding of each change, and a few bytes per pinned site in the overview.
- **Tests.** tests/monitoring/test_dashboard_statements.py, and `test_change_is_described`.
