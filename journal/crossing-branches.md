# Peers, records and updates that crossed a fork

**Found by** reading the ancestry proof and the recovery. Simulations of a forked fleet reproduced each.

| symptom | cause | fix | cost |
| --- | --- | --- | --- |
| A peer with a damaged state file adopted a shorter branch | It compared only a stored record of the offered round, and had none | Below its newest stored record, a fenced peer adopts only a round that it stores, or that one's parent | It waits until its neighbours reach such a round |
| A peer of the other branch took a pending update before either had noticed the fork | An offer named its base round only by number | An offer has that round's record hash, which the receiver compares | 16 bytes per offer. A receiver waits up to a heartbeat for that commit, and then refuses |
| A client's delta for an abandoned round counted as fresh after `recover` | The continuing branch uses the same numbers | The peer stores the abandoned range. It refuses a new update there until it has served that round's current model | A restart in that range can cost one update |
| A peer skipped from a round of store version 1 or 2 unchecked while its holders were silent | No answer counted as a pruned round | The next record's parent hash serves too. Without either, the peer waits | If both records are lost for good, it waits until it is wiped |
| A stored record of another branch ended each start with `ValueError` | The replay assumed one branch | With an intact state file the record is discarded, and the peer is fenced. Otherwise the replay stops there | None |

The first rule at first applied to intact peers too. An independent test on real processes then stalled a quorum, one of whose peers had lost power between
storing a later record and its state file (`test_record_ahead_of_an_intact_state_file_does_not_block_an_earlier_round`).

A pruned round of store version 1 or 2 was [fixed later](pruned-migrated-rounds.md).

**Tests.** tests/simulation/test_branch_isolation.py.
