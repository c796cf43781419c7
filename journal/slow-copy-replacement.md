# Each dead box of a site delayed the replacement of a copy

**Found by** an independent test under load on real processes. With 7 of a site's 8 boxes without power, the survivor needed 36 s for a new
copy, against the promised 15 s. A second loss in that time lost the update.

**Cause.** The owner tried its candidates one at a time, and the second holder one group at a time, each with the request timeout.

**Fix.** Once a candidate is silent for half a heartbeat, all others are asked at once, and the best one that answers takes the copy.

**Cost.** One small request to each candidate and overlay neighbour, for each update whose first replacement is silent too.

**Test.** `test_only_survivor_of_a_site_replaces_the_copy_in_time`.
