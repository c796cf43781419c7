# Each round without an update archived its own copies

- **Found by** an independent test. Without trainers, or with a pin after each round, the archive grew by five models per round although the model stayed the same. Only the rounds of a pause shared a file.
- **Cause.** The replicas followed from the round's number and the roster, which knows the pauses but not the empty rounds.
- **Fix.** The ledger already has one bit per [unchanged round](unchanged-rounds.md), to which each record commits. A round's replicas are now those of the latest round without that bit, and a peer links the file of any neighbouring round with the same hash, after verifying it.
- **Rejected.** Placing by the model's hash: a peer needs the record to know whom to ask for the record.
- **History.** Rounds of store version 7 and earlier have no bit, and stay where they are. The unchanged rounds of versions 8 and 9 move once, by the ordinary repair, and a search also asks their former replicas.
- **Remains.** Each round still has its own symbols, as in a pause.
- **Cost.** One damaged file affects all the rounds that share it, on that one disk. Peers of different releases disagree on the replicas, so this needs wire protocol 13.
- **Tests.** `test_empty_rounds_outside_a_pause_share_one_archived_file`, which was an expected failure, and `test_unchanged_round_shares_with_the_latest_changed_one`.
