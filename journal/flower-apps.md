# Flower apps

## Problem

Flower 1.42's apps are a `ClientApp` with `train` and `evaluate` functions, or with a `client_fn`, and half of what a client reads comes from elsewhere:
`run_config` from `pyproject.toml`, and round 0 and the content of each message from the `ServerApp`. A box has no server, sees no other box's reply, and can start at any round.

| option | result |
| --- | --- |
| Call the app's functions directly | Skips its mods and its lifespan |
| Messages with the run config alone | A client that reads `config["lr"]` fails until an operator repeats what the `ServerApp` computes, and `cluster up` has no round 0 |
| Run the `ServerApp` until `Strategy.start`, and imitate `FedAvg` from the arguments | Used up to 0.4.0. It gave [another config](flower-strategy-config-omitted.md), [round 0](flower-wrapped-strategy.md) and [seed](flower-server-seed.md) without an error |
| Run the `ServerApp`'s loop beside the fleet, on a grid of one node | Not built. The loop ends at `num_rounds`, a late box must aggregate a whole model for each missed round, and one reply cannot tell a median from a mean |
| Accept a list of strategy classes | Not built. It refuses every subclass that only saves checkpoints, or accepts every one that changes the rule |
| **Test the real loop against synthetic replies, then let the strategy build the messages** | Chosen |

## Design

The `ServerApp` runs twice, each time in a new process. The *probe* has 6 virtual nodes with unequal weights, and checks that each message has the weighted mean of the last replies.
The *schedule* has 3 nodes and no replies. It calls `configure_train` and `configure_evaluate` for every round from 1, since Flower's own tutorial decays the rate by changing the config in place.
It keeps the messages of the next 256 rounds or more, and exits, so no second PyTorch stays in memory. If the two runs differ, the messages depend on something that a box lacks, and the app is refused.

Two things would show in no short run, and are read from the bytecode: an attribute that the user's `aggregate_*` or `evaluate` assigns and `configure_*` reads, and a second `start`.
Running the code after `start` would find the latter too, but would save a synthetic model as the final one.

Both forms of client become a `NumPyClient` for `FlowerTrainer`, so the order of the calls and the names of the metrics have one implementation.
The child process patches Flower, and the adapter reads two private attributes. The tests fail if these change, or if Flower ships a strategy or mod that they do not list.

## Limits

The probe is a test. [What it misses](flower-rules-beyond-the-probe.md), and why no check can be complete, has its own entry.

## Cost

Real processes on a shared machine, one run each, without PyTorch. A start or a changed config costs both runs, and each imports the `serverapp` again.

| app | start | largest child process |
| --- | --- | --- |
| `FedAvg`, 4 values | 1.4 s | 90 MB |
| `FedAvg`, 80 MB, which is probed with a small stand-in | 1.5 s | 253 MB |
| A subclass, 80 MB | 8.5 s | 972 MB. With a distinct reply for each node it was 13.1 s and 1,753 MB |

A schedule from round 20,000 takes 2.3 s.

## Result

Against each app's own `ServerApp` with `FedAvg`, 3 uneven PyTorch clients on real peers agree to 1e-4 in the weights and 1e-5 in the losses after 4 rounds.
Only integer counters differ, since Flower averages them as floats. In `test_flower_server_apps.py`, each node gets the messages that it gets from Flower's loop, with the models equal to 1e-9.

**Later.** [A check of the source code](flower-source-check.md) replaced the probe, its file overlay and the tests of those two.
