# An acknowledged update expired in its last round

- **Found by** an independent test of the data path: fresh updates overtook a stale one, and closed its last round, in 8 of 8 runs. A review found two more ways:
  the 202 came while the round closed, or the round closed while the site resent its batch for clipping.
- **Cause.** The owner answered 202 without knowing whether the round would wait, or was even open. And the wait followed the stated link rates, not the upload.
- **Fix.** In an update's last round, the owner first asks the coordinator (`AwaitUpdate`). If the round may be closed, it waits for the outcome: 202 if included, 422 if expired,
  or 503 after 3 request timeouts. An urgent heartbeat response would only have narrowed the race. An upload of such an update repeats the request while it makes progress,
  which keeps the round open up to the latest close of P5.
- **Two more ways**, found by an independent test of that fix. A roster change closed the round without that wait. And after a slow hub's backup, the round closed again without the
  update of the hub's site, whose resend shared the uplink with the earlier draft. The wait now also holds at an early close, and while an earlier draft that has the update advances.
- **Cost.** A change or a fenced peer waits for such an upload too. Requests only in an update's last round. With a small `--max-staleness`, a slow site lengthens every round. A peer without a quorum acknowledges as before.
- **A mixed batch** with an oversized update needed three uploads, until it was [split in transit](mixed-batch-in-its-last-round.md). Subtracting that update from the batch would lose the ordinary ones to rounding.
- **Tests.** `tests/simulation/test_last_round.py`, `tests/unit/core/test_round_deadlines.py`.
