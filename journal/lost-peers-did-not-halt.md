# Lost peers went on committing after they had reached the recovered fleet

**Found by** an independent test of `recover` on real processes. In both cases a round got a second model over 60 s after the contact.

| symptom | cause | fix |
| --- | --- | --- |
| One lost peer reached a member and halted. The others, which reached only that one, went on. | A halted peer closed its connections without the signed recovery. | It stores that proof, and sends it on every connection. |
| Boxes that were enrolled while the survivors were off never halted. | The recovery does not list them as removed, and their ids are unknown or reused. | An unknown or superseded peer gets the signed recoveries too. It halts if its own log shows that it was enrolled after one's base version. |

**Cost.** One field in the state file. In a recovered fleet, a refused connection carries the proof, at most every 10 s per peer. One contact now halts the whole old side, so an operator who
wants to keep that side must first stop the recovered peers and every halted one.

**Failed first version.** It sent only the latest recovery. An independent test showed that a box did not recognize from a second recovery that the first had abandoned it.

**Tests.** tests/simulation/test_recovery_halts.py.
