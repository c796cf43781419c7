# A delta for a round that the operator had abandoned was accepted

- **Found by** reading the procedure for rounds without a state file, and reproduced in the simulator. Once the recovered fleet had used the round number again, the peer acknowledged the delta.
- **Cause.** Only the state file named the abandoned rounds, and the procedure moved every trace of them out of `data/`.
- **Fix.** The procedures now move the files into `data/abandoned/`. At each start, the peer takes the highest round there, and applies the check that follows a fork.
- **Cost.** The files do not show the first abandoned round. So for every round up to that one, the peer refuses a new delta until it has served the model again.
- **A wiped survivor** has no such files, and was [fixed later](delta-on-a-wiped-survivor.md).
- **Test.** `test_survivor_without_a_state_file_refuses_a_delta_for_an_abandoned_round`.
