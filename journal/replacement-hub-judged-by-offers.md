# A healthy replacement hub was replaced for slowness

**Found by** CI, after other changes of timing gave `test_hub_with_a_slow_downlink_is_replaced_before_the_close[False]` another coordinator. After the slow hub, two healthy replacements were replaced in turn, and each cost every site a shard.

**Cause.** A sender reports a hub whose shard takes three times as long as its other shards. A site that had finished its upload places its chunks again under the new plan. The remaining hubs then only confirm an offer, in 0.3 s,
and the new hub's 40 MB were measured against that, although the first placement had taken 32 s. Without rates in the roster, nothing else extended the deadline. The release before had the same false reports, but one too few in this run.

**Fix.** An upload keeps the duration of each shard's first placement, and a new shard owner is compared with those. An owner that only has to confirm is still compared with the other confirmations, so a hung former hub is left as early as before.

**Not changed.** With two hubs and no stated rates, the site of one hub has no other remote shard to compare with, and reports early. A replacement needs two sites.

**Cost.** A slow replacement is reported as late as a slow first hub.

**Test.** The test above, unchanged.
