# A failed deletion of a vector was never retried

**Found by** reading the vector store, and shown in the simulator. After one failed `unlink`, that file and the others of the same call kept their disk space until a restart.

**Cause.** The error was only logged, and ended the loop.

**Fix.** Each file is deleted separately, and the garbage collection repeats the failed ones every 10 heartbeats. It has no other cost.

**Test.** `test_failed_removal_of_a_settled_update_is_retried`.
