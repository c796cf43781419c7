# A trainer's children outlived a killed peer

**Found by** an independent test of the clients: `DataLoader` workers kept running after SIGKILL of the peer.

**Cause.** The parent-death signal reaches one process only.

**Fix.** The worker inherits the read end of a pipe whose only writer is the peer. `F_SETOWN`, `F_SETSIG` and `O_ASYNC` have the kernel send SIGKILL to the
worker's process group when that writer closes. It replaces the parent-death signal, which could otherwise close the read end first.

**Cost.** One descriptor in each process. A child that leaves the process group is not reached, as with the trainer's limits.

**Test.** `test_children_of_the_trainer_end_with_a_killed_peer` in `tests/unit/training/test_trainer_lifecycle.py`.
