# A member that lacked one pin passed the memory check

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** `model set` followed another change, and admitted a model that a member could not run.
- **Cause.** A member with another roster version answers "ask again", with defaults in the other fields. A hand-over does ask again. The admission of a model asks once, and read the defaults as unlimited memory and disk space.
- **Fix.** That answer has the free space and the memory limit, which do not depend on the roster.
- **Elsewhere.** The check of the round-trip time uses only the arrival of the answer.
- **Cost.** None.
- **Test.** `test_member_that_lacks_the_latest_pin_states_its_memory_for_a_larger_model`.
