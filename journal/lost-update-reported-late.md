# `is_lost` came 11 minutes late

- **Found by** an independent test. Both copies of an update were destroyed, and every member answered. Its state had no `is_lost` for as long as the test waited.
- **Cause.** The hubs had the first chunks of the site's batch, and any chunk counted as data until the garbage collection removed it.
- **Fix.** Each member reports which chunks it holds as shards. They count only if together they cover the vector, or while a closed round may already have summed them. A partial copy of another peer's update does not count.
- **What stays.** A destroyed box cannot be told from one without power, so `is_lost` needs every member's answer, or its removal. A timeout would report updates as lost that later commit.
  The state then stays `deferred` with `is_lost`, also if the owner never trains again. `rejected` is final, and the client may still submit the update again.
- **Cost.** One optional field in a message.
- **Tests.** `test_update_of_a_destroyed_site_is_reported_as_lost`, whose wait is now 30 s instead of 700, and `test_update_of_a_destroyed_site_is_not_reported_as_lost_while_the_hubs_have_its_whole_batch`.
