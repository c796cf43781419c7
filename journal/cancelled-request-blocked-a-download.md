# A cancelled request blocked its source for the rest of a download

**Found by** an independent test: 5 peers, one of which downloads a whole model on a slow link while both hubs die.

**How it showed.** The box stayed `recovering` after its link had recovered. The quorum needed it, so nothing committed for over 11 minutes, until it was restarted.

**Cause.** A new candidate delta cancels the overdue requests for the old one, which would keep a slow uplink full. That had two defects:

- It hit whichever download was running, also a catch-up that had nothing to do with the candidate.
- The cancellation passed through the task that awaited the request, which skipped the release of the source's request count. That download never asked the source again.

**Fix.** Only the download of the replaced candidate is cancelled. A cancelled request counts as a failed one, and takes the same clean-up.

**Elsewhere.** No other code under `dissemination/` awaits a task that is cancelled separately, except through `asyncio.wait`.
The same test suspected, from reading, that a neighbour with a slow port was hidden for 25 s even if the other sources lacked the missing chunks. It was. It now counts for the chunks that no other source offers.

**Tests.** `tests/unit/core/test_download.py`: `test_download_completes_after_its_overdue_requests_were_cancelled` and `test_neighbour_with_a_slow_port_is_a_source_of_what_no_other_offers`.
