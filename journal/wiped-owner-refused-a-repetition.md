# A wiped owner refused the repeated request of a deferred update

- **Found by** an independent test. After a wipe and 15 further rounds, the repeated request got 422 "has expired", and the update then committed. A client would train on that data again. The resubmission of an update with `is_lost` got the same 422.
- **Cause.** The owner recognized a repetition only by its own file, and [counts every round before a wipe](keys-close-by-progress.md#wipes-and-restores) as a later update.
- **Fix.** If an update is too old to be new, and an earlier store or a deleted file may have had its key, the owner asks the members first.

| their answers | result |
| --- | --- |
| One holds that update | 202, once the owner has stored it again |
| All answer, and none has it | They list the owner's later keys, which replace the estimate. With at most 15, and within `--max-staleness`, 202. Otherwise 422, which is then true |
| One is silent, or has other data of that key | The owner takes the update, and answers 503 until a round has settled it. Without a wipe, 422 |

- **Rejected.** Accepting every old update after a wipe. The model finds an acknowledged update that expires (`NO_LIMIT_AFTER_WIPE`). It passes with the real count.
- **A first version** answered 503 for as long as a member was silent, which in a large fleet is for ever, and also after a mere restart. A review found that this blocks the manual's `Client` loop.
- **What stays.** A 422 can be wrong if only the update's file was deleted, and its other holder is silent. A restart during the 503 can acknowledge the update before it is settled.
- **Elsewhere.** An owner reports an unreadable update as lost only if it can never take it again. That used the estimate too, and now needs 16 settled later keys.
- **Cost.** Two optional fields in the messages. A too old, new update for a round before the wipe is included instead of refused while a member is off.
- **Tests.** `test_wiped_owner_accepts_the_repeated_request_of_an_old_deferred_update`, `test_wiped_owner_takes_a_lost_update_again_after_more_than_fifteen_rounds`, the two tests `..._although_a_member_...`, and `spec/keys.pml`.
