# Rollbacks that another disk, or the directory itself, can show

**Found by** an independent test of `prepare-move` on real processes: all five peers were moved and committed three rounds, and then started from
the sources. Those rounds got second models. Snapshot rollbacks were a documented limit.

| symptom | cause | fix |
| --- | --- | --- |
| A rolled-back peer formed a quorum with two lagging peers, although their latest record had its vote from after the snapshot | Nothing compared a store with what the records say of its peer | Each record lists the peers that promised in its round. A promise is durable before it is sent, so a store that lacks it is fenced, and draws an incarnation. |
| A clone started beside its running original, and both voted under one id | They share an incarnation | A start-up read shows the peers that answered from a process that was already running. A store that finds its own peer there is fenced and draws an incarnation. |
| The sources of all moved peers started again | A source was the same as its destination | `prepare-move` stores the directory's path and the state file's identity. A directory that still has both needs a quorum of started peers. |

A source is not fenced, since an operator may cancel a move. Liveness bitmaps are no evidence: a peer answers a heartbeat before its state file has that round.

**Cost.** Store version 4, and one bit per peer in each record. If a majority is prepared and then started in place, or its disks are mounted at the same
paths in other boxes, the fleet waits for `hubfleet recover`, or for another `prepare-move` and a copy.

## What no protocol can do
Take a quorum Q, of which some stores go back to time t and the others have been off or cut off since t. Every byte that Q can read is then the same as
after a power loss at t, where promise P5 requires Q to commit. So Q commits in both cases, and the first one forks. This covers:

- a snapshot whose later promises are in no record that the quorum has as its latest,
- a clone that starts while its twin is cut off, or answers after the quorum, and so sees a reboot,
- second copies of the prepared directories of a quorum, which are the same as the first copies.

The machine offers no other evidence. Its clock shows an outage in both cases. `/etc/machine-id` is part of the image. Hardware addresses do not change in a
rollback, and do change for every container that is recreated, where a fence would stop the whole fleet. Only a counter outside the disk, such as a TPM's,
would do, and the boxes need have none.

**Tests.** `test_rolled_back_peer_is_fenced_by_a_record_of_its_later_promise`, `test_clone_beside_the_original_never_votes_with_it`,
`test_sources_of_all_moved_peers_do_not_vote_again` and spec/moves.pml.
Expected to fail: `test_rollback_that_no_reachable_peer_has_witnessed_does_not_fork` and `test_second_copies_of_all_prepared_directories_do_not_vote`.
