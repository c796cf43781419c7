# An update for a replaced model left the reports with its box

- **Found by** an independent test. A box that trained during `model set` got 202. After its removal or a wipe, `hubfleet updates` and `replaced_update_count` lacked the update.
- **Cause.** [No record lists such an update](replaced-updates-were-not-reported.md). Its key was closed, so it was acknowledged without a file, and only the owner's log had its id, some time after the response. No removal handed that log over, so `members remove --site` also lost the updates that had two copies.
- **Fix.** The id follows the rules of a pending update (`updates/replaced_ids.py`). It is on two disks before the 202, a draining peer takes no new one, and a hand-over ends only once two staying peers have the whole list. A full log drops the id of the oldest replacement.
- **Remains.** A lost copy is not made again, so an id goes once both of its peers have been wiped. The list of expired updates is not handed over. `GET /v1/updates/ID` derives both outcomes from the records.
- **Cost.** One request and two small writes for such an update, and 503 without a second peer. The wire protocol has a new message.
- **Tests.** `test_late_update_is_listed_after_a_wipe_of_its_owner`, `test_late_update_is_not_acknowledged_without_a_second_disk` and `test_removed_site_hands_over_its_replaced_updates`.
