# Flower apps are checked by their source code, and refused by default

**Found by** an independent test, the third to beat [the probe](flower-apps.md) with a list of cases.

| app that was accepted | why the probe missed it | now refused because |
| --- | --- | --- |
| `MultiKrum` that selects 6 or more nodes | It had 6 nodes | The class is not listed |
| A second `start` in a helper | It searched the bytecode for names on the stack | The code after `start` uses the grid |
| Partial replies merged into the whole model | Its replies were complete | The override returns another model |
| A config from the federated loss | Its loss was constant | Code that no box runs assigns what the config reads |
| Clipping from round 6, with a large model | The last probed round had small replies | The override changes the model |
| A rate from the node count, after a wait for 6 nodes | Both runs then had 6 | The nodes are used for more than waiting |
| A decay in an own loop with early stopping | Random losses ended the loop | The loop changes the config |
| A sum of an integer tensor | Its integers were constant | The override changes the model |

## Cause

A probe accepts whatever it does not trigger. An [earlier entry](flower-rules-beyond-the-probe.md) concluded from Rice's theorem that a complete check must refuse all of the user's
server code. That was wrong: a check may refuse some harmless programs, and still accept the common ones.

## Options

| option | result |
| --- | --- |
| More synthetic cases | Done twice before, and beaten each time |
| Only Flower's own classes, with no callbacks | Sound, but refuses Flower's quick start, which has an `evaluate_fn` |
| Run the loop on opaque replies that raise when they are used | Not built. A checkpoint must read the model, and a branch on a metric hides its other side |
| **Accept listed classes, and the user's code only in forms whose effect is known** | Chosen |

## Design

The `serverapp` runs until it configures round 1. Its objects then exist, so a name in its source resolves to the real object, and aliases need no guessing.

1. **Classes** (`flower_strategies.py`) are compared by identity with a list, and their settings with fixed values. A test fails if Flower ships a strategy that no test names.
2. **Code that a box runs** (`flower_config.py`) may refer only to plain data and pure functions. It really runs, for every round, so any schedule is exact. What it refers to becomes protected.
3. **Code that no box runs** (`flower_effects.py`) must not change the model, the replies or anything protected. References to those are followed through variables, attributes and the app's functions, and may reach only listed library functions.
4. **The flow** (`flower_flow.py`): an override forwards to `super()` and returns its result, and an own loop has Flower's steps.

No aggregation runs any more, so the probe, the bytecode search and the overlay that discarded synthetic checkpoints are deleted. Six known issues went with them.

Of 30 further attempts to pass the first version, three did: a property's setter, a NumPy view, and a node count that was read back from `min_train_nodes`. They are refused now.

## What is still assumed

- The code before the first round is not analysed, except for its use of the nodes. It builds the model, so it needs files, libraries and chance. Two runs must give the same messages, which shows a random seed but not a file that differs between boxes. That remains a known issue.
- A library changes only what it is given. An app that patches Flower's internals or inspects the stack can defeat the check, which is no sandbox.
- A client's replies are unknown at the start. One with other tensors or dtypes fails in each round, with the reason.

## Cost

Harmless apps in other forms are now refused: a strategy written from scratch, an own wrapper or `Server`, an override of `num_fit_clients`, a config function that reads a file,
a checkpoint in `configure_evaluate`, or a model that is kept in a list. Earlier tests had asked for some of these to run. Such code cannot be told from a sample of 9 nodes or from a rate that
`aggregate_*` writes to that file. The `serverapp` needs its source files.

**Tests.** `test_flower_code_checks.py` compares each accepted form with Flower, and has the refused ones. `test_other_strategy_is_refused_by_name` has `MultiKrum`.
