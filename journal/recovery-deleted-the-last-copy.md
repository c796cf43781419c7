# A recovery deleted the last copy of a round

**Found by** an independent test of `recover` on real processes. A survivor had voted for round N + 1, and had the last copy of round N - 1 in
`rounds/`. The command did not list that round as missing, and afterwards no peer had it.

**Cause.** The survivor adopts the voted record before the recovery's own. That record counts round N - 1 as archived, on the word of holders that are
lost, so the copy was deleted between the two adoptions. A stale survivor likewise deleted its last two rounds when it caught up from another,
before the command ran. And the plan let one unverified archive copy release every copy in `rounds/`.

**Fix.** A peer deletes a copy in `rounds/` only while it hears a quorum and is not frozen. The recovery's record lists every round that any survivor has
in `rounds/` as unarchived. The condition is not in `Pruner.remove_round`, since a prune on full disks must delete without a quorum.

**Cost.** A peer without quorum contact keeps a few more rounds.

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_last_copy_of_a_round_survives_the_adoption_of_a_voted_round`
- `test_stale_survivor_keeps_its_rounds_when_it_catches_up_without_a_quorum`
