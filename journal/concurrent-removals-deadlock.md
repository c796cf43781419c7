# Two concurrent removals blocked each other on a full archive

- **Found by** an independent test of the roster commands. In a fleet with sites of 2, 2 and 1 peers, a full archive and deferred updates, the removals of both large sites waited for the hand-over of updates until `--timeout`.
- **Cause.** A leaving peer refused every new copy of an update. Each hand-over needed two copies on staying peers, and only one peer was leaving under neither change. With space, a round settles the updates. The drain of an abandoned removal had the same effect, since it ends only with a round.
- **Fix.** As for pinned rounds, a leaving peer takes a copy for a removal that keeps it (`RemovalOffer`): at most one of the two changes commits. It still refuses the owner's ordinary offer of that update, so no acknowledgement relies on the copy.
- **Cost.** One message type in wire protocol 6. Both hand-overs copy their updates.
- **Rejected.** A priority between the changes cannot end a drain whose command has lost its peer.
- **Failed attempt.** A field in every `Offer` changed the traffic of all rounds, and seed 0 of `commit-gap/coordinator-loses-power-4-times` then committed a round without updates. That scenario has no removal, so it depends on timing; the cause is not known.
- **Test.** `tests/simulation/test_concurrent_removals.py`.
