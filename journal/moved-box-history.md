# `sites` charged the earlier rounds of a moved box to its new site

- **Found by** an independent test, by reading. Reproduced in the simulator: a site with every update had 67% included.
- **Cause.** The shares used today's sites for every round.
- **Fix.** `list_moves` reads the moves from the change log, and each round counts for the site that the box then had.
- **Left.** The metrics use today's sites, until the next round without a change. So do the rejections of a `model set`.
- **Test.** `test_earlier_rounds_of_a_moved_box_count_for_its_former_site`.
