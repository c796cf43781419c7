# A refused vector withdrew its peer's vote

**Found by** simulator seeds 23008323 and 24001112.

**How it showed.** With all disks at the voting space, no coordinator got a quorum, and a prune never committed.

**Cause.** The refusal that protects the voting space was reported as a `storage_error`, which ends the vote until the next write of the state file. Senders
repeat their vectors every heartbeat, so most peers were always in that state.

**Fix.** A vector without space only marks its peer for 2 failure timeouts. The coordinator then replaces it as a hub, and no round waits for its update. One write of
the state file shows whether it can still vote.

**Limit.** A commit needs space for a model. Only a prune names files that may be deleted for it, so `members` cannot commit on disks without a free byte.

**Tests.** `test_change_commits_while_every_disk_refuses_the_vectors_of_held_updates`, `test_prune_commits_on_full_disks`.
