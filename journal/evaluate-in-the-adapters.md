# What `evaluate` may do in the adapters

**Problem.** Both adapters evaluate the committed model and then train on it, in one call. Tests on real peers found five faults.

- A PyTorch `evaluate` that ran `module.half()` and `module.float()` rounded every weight before `train`. Steps of 1e-4 on a weight of 1 never added up, and a frozen bias changed.
- `set_extra_state` received the worker's read-only mapping of the model, and an update in place ended with SIGSEGV.
- A Flower client's `evaluate` got model R - 1 as `server_round` R.
- It also ran before the first `fit`, so a client whose `evaluate` reads what `fit` sets never trained.
- An `evaluate` that raised, as on an empty validation set, kept the box out of every round.

## PyTorch

| option | result |
| --- | --- |
| Load the weights again | It fixes the first report only. It leaves a module in float16, rounded non-persistent buffers, gradients, `requires_grad`, hooks and fused layers. |
| Evaluate a `copy.deepcopy` | Not built. A pruned module has a non-leaf tensor that cannot be copied, and a closure still reaches the original. |
| Restore only parameters, buffers and submodules | Not built. Fusion also replaces `forward`, and a cache keeps its length in a plain attribute, so the module would be inconsistent. |
| Restore every attribute, then load the weights again | Chosen. 14 side effects and 6 special kinds of module give the bits of a run without `evaluate`. |

The snapshot keeps references to the parameters' storage, and copies only buffers. The random generator is left alone: restoring it would repeat
the draws of `evaluate` in `train`.

`load_weights` now copies every tensor. Copying only extra state would miss `_load_from_state_dict` and load hooks, which receive the same memory.
For 80 MB, a `fit` with empty functions took 16 to 23 ms before. It now takes 38 to 92 ms without `evaluate`, and 76 to 166 ms with it (medians of three
alternating runs each of one large and 20 small layers, in one process on a busy 32-core VM). The copy is freed before `train`.

The [independent test](independent-test-of-the-adapters.md) limited this copy to modules with loading code of their own, and moved the change of mode out of the snapshot.

## Flower

`Server.fit` of Flower 1.42 calls `fit_round(R)` and then `evaluate_round(R)` on the new aggregate, from R = 1. Only the strategy evaluates round 0,
and `FedAvg` accepts failed evaluations. The adapter now does the same.

Evaluating round 0 as `server_round` 0 would have kept a `loss` in round 1's record. But an `evaluate` that steps a learning-rate schedule would then
run once more than in Flower, and give another model.

**Test.** `test_flower_equivalence.py` runs such a client on three real peers and in Flower's `Server`, with one empty validation set. After 6 rounds
the float64 models agree to 1e-12, and the losses to 1e-6. Its first version forgot that Flower passes `server_round` only through `on_fit_config_fn`.
