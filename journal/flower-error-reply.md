# One error cleared a Flower client's state, and group_id was empty

**Found by** an independent test. `context.state` was empty after one reply with an `Error`, and a mod that reads the round from `group_id` failed.

**Cause.** Every failure ended the trainer's process, which holds the state. The adapter made up the metadata.

**Fix.** An error reply skips the round and shows in `status`, and the process stays. So does an exception, unless the state is empty. The `group_id` is that of the message which Flower builds.

**Cost.** A client with state whose process is broken, as by a CUDA error, fails until its peer restarts.

**Test.** `test_state_outlives_a_failed_round`. `assert_same_messages` compares each `group_id`.
