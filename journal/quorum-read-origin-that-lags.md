# The origin of a quorum read that cannot catch up

**Problem.** A test of pruned legacy rounds began to fail when unrelated changes moved the random draws: after a restart, a connected majority committed nothing for 300 s.
All four peers waited for one start-up read. Its origin was the returning peer, whose ancestry no record could prove. An origin evaluates the answers only once its ledger has reached theirs, so it never did,
and its repeated requests kept the others from starting a read. The quorum read itself had not changed; that peer had merely never drawn the highest read id.

| option | result |
| --- | --- |
| A peer with an unproven ancestry starts no read | Not built: any other reason for a stuck ledger has the same effect |
| The origin abandons its read when it lags, its ledger has not advanced for a failure timeout, and other peers wait | Chosen. Another waiting peer starts a read, which serves the former origin too |

To the protocol, an abandoned read is a crash of its origin, which `spec/` already allows at any step. Test: `test_majority_commits_although_the_origin_of_its_quorum_read_cannot_catch_up`.
