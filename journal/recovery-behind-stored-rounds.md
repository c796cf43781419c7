# A recovery went back behind a survivor's stored rounds

**Found by** an independent test of `recover` on real processes. The only survivor with round 23 had one flipped bit in its state file, and the
others had been off since round 3. The fleet continued at round 4, committed rounds 4 to 23 again, and then stopped with a fork.

**Cause.** The plan took the latest committed round from the survivors' ledgers. A damaged state file resets the ledger, but not the stored rounds.

**Fix.** Each survivor reports its newest record on disk, and the command refuses, naming the peer, unless the recovery's parent includes all of them.
The held round would not do: it drops when the models are damaged too. Rebuilding the ledger was rejected, since it needs every record of the
staleness window and every ancestor's hash, and a peer stores only a few records. The comparison is with the parent, not the latest committed
round, because an interrupted installation can leave the voted record on disk.

**Cost.** In that state `recover` refuses until the operator starts a peer with an intact state file, or moves the later rounds away.

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_recovery_is_refused_behind_the_rounds_of_a_survivor_with_a_damaged_state_file`
