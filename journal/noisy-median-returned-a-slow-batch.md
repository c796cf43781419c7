# One low median cost a slow site a whole upload

- **Found by** CI: seed 3 of `slow-links/slow-site-stated-rate-true`, after a change of timing drew other sample counts. All figures are simulated.
- **How it showed.** A commit gap of 22 s (limit 17), and 8 batches of the slow site (limit 8.58). One upload takes 42 s.
- **Cause.** The median of 8 uneven counts moves: the limit of a count was 17,750, 5,700 and 8,200 in rounds 17 to 19. The site's batch had a count of 6,435, and arrived in round 18.
  The coordinator returned it for a split, which wasted its upload. It then waited 15 s for parts that needed 42 s each.
- **Fix.** Both rules apply only if the site's stated uplink cannot deliver a part within the wait for a resend.
  1. If the last record's limit admits the count and only this round's does not, the batch stays whole, and its shard owners keep it for the next round. That round includes it or returns it:
     the record has the peer in `capped_peers` by then. The formula is unchanged.
  2. After a return, the wait for the resend ends once the relay has been told. It must not end before: the next plan has no separated peers, and would accept and return the same batch.
- **What failed.** Rule 2 alone mended the gap, and left 8 batches. Finishing the site's next sum instead of splitting it too gave 8, or 7 if the relay's own prediction could still split it; neither is kept.
  The larger of two rounds' limits would remove more returns, but changes the formula, and was not tried.
- **Cost.** If the next round caps the count too, the split starts one round later.
- **Not fixed.** Seed 7 of the row has a gap of 20.7 s (31.4 s in [an earlier run](review-of-changed-checks.md)). Relays of one site share its uplink, instead of finishing the oldest batch first.
- **Tests.** `tests/unit/core/test_returned_batches.py`, and the scenario, unchanged.
