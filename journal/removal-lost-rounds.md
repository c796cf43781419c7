# A removal lost the rounds of a link outage

**Found by** an independent test of the roster commands on real processes. Five of eight boxes were removed, and the link to the
other three failed for some rounds while the command waited. It exited with 0, and those rounds were only on the removed boxes.

**Cause.** The hand-over fixed its last round at its first listing. Leaving peers then refuse new archive copies, and listed a
newer round only from their archive. Each verification was also trusted for as long as the command ran.

**Fix.** The change is offered for round R only if the hand-over covers round R - 2; staging covers the other two. New rounds are
listed from the peers that answer. After 2 failure timeouts every peer lists all its rounds again, and a round is handed over again
if fewer than 3 of its verified holders list it. A leaving peer that has gone silent then extends the rounds at risk.

Listing from every peer for each new round was rejected: a request to a dead box takes 2.5 heartbeats, so with short rounds the
hand-over would never be current.

**Cost.** At least one more listing from all peers per removal, and one short listing per round while it waits.

**Tests.** In `tests/simulation/test_removal_evidence.py`, the two `test_rounds_...` tests fail without the fix.
`test_removal_commits_while_rounds_are_much_shorter_than_a_request_timeout` covers a round period of 0.
