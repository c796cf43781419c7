# The order of an interrupted `recover` left peers frozen

**Found by** reading the freeze, and reproduced in the simulator.

**Cause.** Nothing ordered two runs of the command: a peer obeyed whichever order came last, and then adopted only that one's recovery.

| symptom | fix |
| --- | --- |
| A late order replaced the freeze of the repeated command, whose recovery the peer then refused | An order lists the recoveries that its survey has seen. A peer that awaits or has adopted another one ignores it |
| After the shorter branch of a fork was chosen, a late order for the longer one froze the whole fleet | The same |
| After a fork, a frozen member was off during the repeated command. It stayed enrolled, and frozen for good | The new id has the prefix of the interrupted one, and is higher. The peer adopts such a recovery too, and keeps an ordinary fence |

**Safety.** A peer that ignores an order is `unfrozen`, so that recovery is not installed. A peer that adopts the repetition has given no vote since its freeze, and joins as a wiped member would.
Adopting any recovery was rejected: one that took effect on a single peer would draw the survivors away from the repeated command.

**Cost.** An order that arrives between the survey and the freeze of the next run makes that run fail, and a third is needed. The order and the plan have new fields, in wire protocol 6.

**Limits.** If the majority comes back instead, a frozen peer cannot know that its recovery took effect nowhere, so the operator still deletes its state file.
So for an absent member whose order no answering survivor had received.

**Tests.** tests/simulation/test_late_freeze.py.
