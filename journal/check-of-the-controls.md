# The promise check of the controls and the compact precision

Pins, `model set`, config, the pause, retention, momentum, deltas on disk, timed training and the fast failure detector were added side by side.
Each had its own tests, and no run on real processes combined them. A model that wrote none of them listed their promises from the manual, and added
these to the [promise check](../promise_check/README.md): `controls`, `controls_compact`, `controls_recovery`, `controls_upgrade` and `timed_training`.
The first four draw 11 commands in seeded order, and run two or three during each fault.

## Bugs

Each showed on real processes in at least two runs, and has a test that fails without its fix. None lost or doubled an update, lost a round, or forked.

| trigger | effect | cause and fix |
| --- | --- | --- |
| A site misses a rollback and `model unpin` | It served the round that the pin had withheld, until it had caught up. That was 1 s here, and is a whole download on a yard's link | The ledger arrives before the model, and the publisher combined the new pins with the old round. It now waits for a round at or after the last change of its site's pin. The simulator's checker had no lower bound for an unpinned round, and has one now |
| A peer that has missed `model set --file` gets an update for the new model | 422, so the client discarded a valid update | The API decoded it with the old tensors. Such an error is now 503 until the peer knows the base round, and while it is suspended |
| A wiped or restored box restarts for the new tensors | A storage error for 3 s, during which `hubfleet recover` refused | The start removed `*.tmp` while it wrote the new ledger's record. It waited for the first write of the state file, but a fenced store's first write omits the records. The cleanup now takes the records' lock |

The search for the same mistakes: the other readers that combine a newer ledger with an older round are the config, which looks its value up by round, and the
pause, whose end lets a trainer start on the last paused round. That has the same model, and only makes the update one round stale. The cleanups of `updates/` run before
anything writes there.

## Results

Real processes, on 32 cores with a load average of 70 to 130. After the fixes, these runs passed every check.

| scenario | seeds | rounds | longest gap, s | longest inclusion, s |
| --- | --- | --- | --- | --- |
| `controls` | 4, 7, 9 | 104, 105, 92 | 28.7 | 23.0 |
| `controls_compact` | 7, 9 | 90, 103 | 22.3 | 24.1 |
| `controls_recovery` | 3, 7, 9 | 73, 44, 64 | 19.9 | 23.4 |
| `controls_upgrade`, from 0.3.0 | 4, 7 | 58, 59 | 18.8 | 22.8 |
| `timed_training`, compact | 6 | 54 | 15.3 | 15.3 |
| `f1_f2_f3`, `fleet_restart`, `prune` and `recover_mistake`, compact | 8 | 241 | 19.4 | 26.2 |

Six other runs after the fixes ended early or failed through mistakes of the new scenarios, or because their trainer's file was changed during the run.

## Observations that break no promise

- The empty rounds of a pause count towards `--keep-rounds`. A long pause thus deletes the rounds that an operator would go back to. The manual now says so.
- A paused round waits for pending updates as if they were on their way: 12 to 15 s at a collect timeout of 2 s. The limit of promise P5 still applies.
- `model pin` took 16 s while a site was off, probably in its search for holders. With `--keep-rounds 10` its round expired meanwhile, and the command refused it.
- Equal tensors that no tie declares are rounded apart in the compact precision, which `batch_bits` 8 did not do. The manual's table said that they stay equal.

## Wrong guesses of the check

- No record lists an update that `model_replaced` rejects, so a client counted six as unsettled and stopped. That looked like a site without progress for 120 s.
- A wiped peer restarts when it learns of other tensors, and `recover` through it then finds no API. The scenario now waits for that restart.
- A peer knows of a replacement or of `resume` before any status shows its round.

Not covered: signing keys, a recovery that abandons a pin, models of more than 2 MB, and slow links together with the controls.
