# Two recoveries at once left the fleet frozen

- **Found by** an [independent test](independent-test-of-epochs.md) on real processes, and by random seed 1730004629.
- **How it showed.** Two commands ran at once while a peer was killed or paused. Both failed, or one succeeded and the other left some peers frozen. Nothing was lost, but the fleet stood still until the command was repeated.
  In the seed, one box stayed frozen by an interrupted rival after the fleet's recovery.

## Causes and fixes

Only a recovery of a higher epoch ends a freeze, and that has to stay: the rival may still be installed, and counts on the frozen peers.

| cause | fix |
| --- | --- |
| A command gave up after it had frozen peers | It surveys again and repeats the freeze, for up to 5 attempts. It waits while it sees a new, higher epoch, so of two rivals only one repeats at a time, without a random delay |
| A peer that a failed order had frozen could not adopt the rival's ledger, so the command through it said "ask it instead" | Its survey fetches that ledger and plans from it, without adopting it. That needs a roster whose members it can all ask |
| The new epoch exceeded only the freezes that the asked peer had seen in a denial. The seed's box was outbound-only, so only its site had seen them | Each survivor reports those epochs |

A repeated attempt removes no peer that the first survey would have kept, and abandons no recovery that was unknown then. So a survivor that stays away still fails the command, and the operator decides.

A lease on each freeze was rejected: two orders can each hold a part of the survivors, and it delays the repetition of an interrupted command.
Letting a frozen peer adopt a lower epoch would change rule S11. The peers' rules are unchanged, and `spec/epochs.pml` allows any sequence of commands.

- **Cost.** A command that cannot succeed fails later: after 5 surveys, each followed by a delay of its own duration plus 6.5 s. One field in the survey's report.
- **Still possible.** Two commands that are both interrupted, or a rival that has enrolled new peers, need one more command. So does a freeze that no survivor has met, by another admin directory with a clock that is ahead.
- **Tests.** `tests/simulation/test_concurrent_recoveries.py`. The seed had begun to pass through unrelated changes of the random numbers, so its case is scripted there, and `test_one_recovery_ends_the_freeze_of_a_rival_one` is no longer an expected failure.
