# A full hub lost shards that it had admitted

**Found by** CI: on one commit, `test_round_does_not_wait_for_the_deferred_updates_of_its_own_base_round` had 22 of the 24 oldest updates in the first round. It did so on 4 of 20 other seeds.
Each time a write of an admitted shard had failed with ENOSPC. The hub then deleted that shard and admitted nothing more, so the oldest batch waited for a round behind newer ones.

| cause | fix |
| --- | --- |
| A sender repeats a request whose connection has closed. The space check charged its blocks again, and its failure removed a confirmed shard | Blocks that are already in the file need no space |
| Every write of a received vector leaves space for one own update, but the admission did not count that. Its three spare vectors were used by the own update, the neighbour's copy and the neighbour's batch | The admission leaves four |

**A wrong guess** was that the space of a released shard is granted before its file is deleted. Waiting for the deletions changed nothing (4 of 20), and was not kept.

**Result** (simulated): 2 of 20 seeds fail with the first fix, and 1 of 32 with both. In that one, no write fails. Shards of 49 kB fill the hub within 0.2 s, before the plan has reached the last sites, and a hub displaces only shards without data.

**Cost.** A full hub admits one vector's worth of shards less per round.

**Tests.** `test_repeated_request_keeps_a_shard_on_a_full_hub` fails without the first fix. The second shows only in the test above, at seed 700.
