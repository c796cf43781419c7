# A re-imaged first roster founded the fleet again, unreported

**Found by** an independent test of the operator's procedures on real processes. A fleet grew from 3 to 8 boxes. The first 3 were re-imaged with their unused `data/`, and started while cut off.
They committed a second round 1. After the link was back, both sides went on, and no peer reported a fork.

**The founding cannot be prevented** while a fleet founds itself. These boxes have the files, and receive the messages, of their first start.
Only `hubfleet start` for every new fleet would differ, and every existing procedure that omits it would then stall. A box that is re-imaged without `data/` is fenced.

**Cause of the missing report.** Records were compared only over links. The added members are beyond the first roster, so they got no link, and their conflicting ledger was dropped.

**Fix.** A peer compares its records with such an unknown peer. If they differ, it verifies that signed changes enrol that peer and include its own latest recovery, and the two exchange the gossip of the fork.
The same comparison makes it rejoin after `recover`.

**Failed first version.** Each side had a quorum of its own roster, so both stopped. A branch must now also outnumber the peers that only other branches have enrolled.
That condition only withholds votes.

**Open.** If the first contact is a member that has missed later enrolments, the founders outnumber its roster and set `has_quorum`, so both branches stop until `recover`.
Ignoring that flag once more enrolled peers are known ends the stall in spec/branches.py, but violates `ONE_BRANCH_AFTER_GOSSIP` and `STOP_IS_PERMANENT`, so it was not built.

No rule keeps both properties. Had the lagging member's roster been the latest, the founders would be the only branch with a quorum, and would have to vote.
They receive the same messages in both cases (`test_founders_cannot_tell_a_lagging_member_from_a_minority`), so they vote here too. They can then be cut off and go on committing, so the fleet must stop once it has their gossip.
Two weaker rules were considered, and not built:

| rule | flaw |
| --- | --- |
| A branch that forks in round 1 never outvotes unknown peers | It misses a restored snapshot of any later round, and a second founding whose round 1 equals the first |
| The fleet resumes once the founders have confirmed that they stopped | They may have enrolled voters meanwhile, so the fleet does not know whose confirmations it needs |

**Cost.** Until the recovery, each such contact transfers a whole ledger.

**Tests.** tests/simulation/test_second_founding.py. `test_reimaged_first_roster_does_not_found_the_fleet_again` is expected to fail.
