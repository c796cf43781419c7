# Flower apps

## Problem

`FlowerTrainer` took a `NumPyClient`. Flower 1.42's apps are a `ClientApp` with `train` and `evaluate` functions, or with a `client_fn`, and half of
what a client reads comes from elsewhere: `run_config` from `pyproject.toml`, and round 0, the learning rate of each message and the record keys from the `ServerApp`.

| option | result |
| --- | --- |
| Call the app's functions directly | Skips its mods and its lifespan |
| Messages with the run config alone | A client that reads `config["lr"]` fails until an operator repeats what the `ServerApp` computes, and `cluster up` has no round 0 |
| Run the `ServerApp` on a stub grid | Its central evaluation runs before the first message, and needs the server's data on every box |
| **Run it until `Strategy.start`, and take the arguments** | Chosen. It runs again when `config set` changes the run config |

Both forms become a `NumPyClient` for `FlowerTrainer`, so the order of the calls and the names of the metrics have one implementation.
The adapter reads four private attributes of Flower to tell the forms apart; `test_flower_app.py` fails if they change.

Against each app's own `ServerApp` with `FedAvg`, 3 uneven clients and 4 rounds agree to 1e-4 in the weights and 1e-5 in the losses.
Only integer counters differ, since Flower averages them as floats.
