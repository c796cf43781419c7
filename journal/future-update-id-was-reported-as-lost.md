# An update id with a future base round was reported as lost

- **Found by** an independent test: `GET /v1/updates/ID` answered `deferred` with `is_lost` for a base round that had not committed.
- **Cause.** Every future key is open, and no member has a copy, which is the definition of a lost update.
- **Fix.** The answer is 404 once a quorum confirms that the base round has not committed, as for an unknown peer id. A lagging peer therefore cannot deny a real update.
- **Limits.** While a member is silent, the answer stays `deferred` without `is_lost`. After a recovery, such an id can be that of an update whose base round was abandoned, so it stays lost.
- **Test.** tests/simulation/test_future_update_id.py
