# A returning majority never met the successors of a recovery's survivors

- **Found by** an independent test. After `recover`, every survivor was replaced at a new address. The lost majority returned, and both sides committed their own rounds without end.
- **Cause.** Only the survivors themselves dialled the lost peers, which know no later address.
- **Fix.** Once no survivor is live, every member dials them.
- **Elsewhere.** Survivors behind a NAT that the roster does not declare still count as dialable, and so dial nobody. That was not run.
- **Cost.** One dial per member and two heartbeats in such a fleet, without end.
- **Test.** `test_successors_of_the_survivors_dial_the_lost_majority`.
