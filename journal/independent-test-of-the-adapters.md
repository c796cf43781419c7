# Independent test of the adapters and the process environment

**Method.** The PyTorch and Flower adapters, stalled logs, closed descriptors, unknown disk statistics and changed addresses were tried as a new user would:
on real processes, in network namespaces, and beside release 0.3.0. Weights were compared with those of plain PyTorch.

## Finds

All are fixed, each with a test that fails without its fix.

| find | cause | fix |
| --- | --- | --- |
| A LoRA layer that merges its weights in `eval()`, and shares only its adapter, diverged: loss 5.93 after 8 rounds, against 3.93 in PyTorch and 0.3.0 | The snapshot reset `merged`, so `train()` never subtracted the merge from the frozen weight | `eval()` and its reverse run outside the snapshot |
| With `evaluate`, a module with weight dropout or an uninitialized buffer never trained. 0.3.0 trains both | The snapshot assigned `requires_grad` to a non-leaf, and cloned a lazy tensor | It skips those |
| A copied directory on the wrong box fenced its original. With 3 of 5 peers up, the fleet stopped, also after the copy did. 0.3.0 refuses that start | Every used directory could start without its `listen_address` | Only an original store can |
| A box whose `api_address` was its old IP address still failed to restart | Only one of the two listeners allowed it | Both share one function |
| Behind a reader of 11 kB/s and a verbose trainer, the last log entries never appeared. 0.3.0 writes them | The exit waited 2 s, with 256 KiB of the trainer's output ahead | If the reader advances, entries go first, for 2 s more |
| A Flower `evaluate` whose count was an array, or too large, cost the update | The count was checked twice, by different rules | One rule, inside the evaluation |

Calling `train()` inside the snapshot was the first idea for LoRA. After `half()` it would unmerge the converted weights, and restore the merged ones.
Copying the parameters outside the `state_dict` would double a frozen backbone, so a change to those in place remains, and the manual says so.
The first test for a slow reader compared the queue's size, which the trainer's pipe refills. Only the real process showed that.

## The cost of `TorchTrainer`

`load_weights` copied the whole model in case the module kept a tensor. It now does so only for a module with a load hook, `set_extra_state`, or a loading method
from outside `torch.nn.modules`. The table has CPU time per `fit` with empty functions at 80 MB: medians of three runs each of 1 and 20 layers, in one process on a busy 32-core VM.

| version | without `evaluate` | with it | added peak memory |
| --- | --- | --- | --- |
| 0.3.0 | 19 to 24 ms | 19 to 23 ms | 1 MB |
| Always copy | 48 to 98 ms | 97 to 194 ms | 76 to 83 MB |
| Copy for own loading code | 18 to 30 ms | 36 to 62 ms | 1 MB |

The second load stays: a write through `.data` changes no version counter, so nothing cheaper detects it.

## What passed

| trial | result |
| --- | --- |
| 5 peers on a store of 0.3.0, with 6 side effects of `evaluate` and 206 kills, restarts, pauses and stalled logs, in 2 runs | All 2,903 rounds equal plain PyTorch to 2.3e-16, with no doubled update |
| A BatchNorm client on 5 peers and in Flower's `Server`, for 20 rounds with failing evaluations | Floating-point tensors agree to 3e-6, and losses to 3e-7. `num_batches_tracked` differs by 20: it stays 0 in Flower's `FedAvg` |
| 24 kinds of module, such as DDP, FX, QAT and TorchScript, with two kinds of `evaluate`, in one process | 22 gave the bits of a run without `evaluate`; the other two are above |
| 16 results of a Flower `evaluate` | More than 64 metrics, an invalid name or an integer beyond float64 lose the update, with an error that names the cause |
| stderr as a stalled pipe, socket or terminal, a closed pipe or terminal, `/dev/full`, read-only, and at 960 B/s, for 40 s each | Every round had every update, memory grew by under 2 MB, and SIGTERM gave exit code 0 within 2.3 s |
| A restart without an IPv4 or IPv6 address, and its return | The peer trains, and then accepts connections again |
| 10 commands with 4 sets of closed descriptors | The same exit codes as with open ones |
| 11 peers on a real ramfs, and with CephFS's `statvfs` preloaded | They train, restart and pass `audit --all` |
| 7 kinds of mapped tmpfs file against `memory_limit_mb` | As documented, except that a file with a newline in its name counts as memory |
| A copy running beside its original, with 12 faults, in 4 runs of 305 to 383 rounds, one on 0.3.0 | No fork and no doubled update. The two fence each other in turn |

## A restart during `fit`

This was a known issue, and is now a documented property. A peer cannot tell how far an interrupted `fit` came, so it can only repeat it or lose the update.
The test now demands the repetition without a stored update, none with one, and one update per base round.

## Changed checks

The Flower checks read one round later, because round 0 has no evaluation. Their limits are unchanged, over fewer rounds or on more steps, so they are as strict.
The rewritten test of a blocked write checks the same two facts, and also the trainer's bytes.
