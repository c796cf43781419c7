# Storing a round as a delta beside a checkpoint

**Problem.** Every peer wrote the whole model of each round before it voted: 1 M (one model, 80 MB), fsynced, on the way to the
commit. A compact delta is 0.10 M. Rule S3 still requires that a voter's own disk yields the verified model.

## Design

A delta file has the encoded chunks, and then a trailer with the manifests of the parent, the delta and the result. The store's index
lists such a model like any other, so the voter, the archive and the recovery did not change.

| question | options | chosen |
| --- | --- | --- |
| How does a removed round's model stay for later deltas? | Deferring the removal: after a restart, a pruned or surplus file in `archive/` looks like a copy to repair. Hard links in a second directory: each checkpoint needs a link before the next delta, and blocks the reuse of spare files. | A rename to `.checkpoint` at the removal, only if a chain starts there. Any whole model is a checkpoint for free. |
| Can the stable path be the checkpoint? | It would save 1/15 M. The user may overwrite it, and a pin holds it back. | No |
| What is a verification? | A rebuild costs 0.13 s per delta and a model's memory, in phase 1 of a failover and twice at a start. | The digests of every file. Decoding is exact, and a delta is written only after its result has been hashed. Each real rebuild checks the result. |
| Who notices a damaged checkpoint? | Without a check, a peer would vote for 15 more rounds with nothing on its disk. Reading the device each round adds up to 2.6 M of reads. | A check through the page cache during each download: 55 ms of CPU. It finds deleted and overwritten files, and bit rot only once the pages are evicted. |
| When is a checkpoint due? | At a chain length: all peers start together, and would write in one round. | When `(round + peer id) % 15` is 0, after the commit. A chain of 16 makes the next round whole. |
| How is a whole model served that is only a chain? | A second cache costs a model of memory, and thrashes with two readers. | From the cache if it is the newest; otherwise the first request writes a checkpoint. |
| Which layout decodes an old delta? | The peer's own is gone after `model set`, and all peers restart at once. | The checkpoint's header, with the tensor kinds from the trailer. |

A recovery writes abandoned rounds whole before it moves them, since their checkpoint stays in the store and is deleted later.

The exact precision keeps whole models, also where its delta is small. Its tests and the operators' scripts look for those files.

The first run of `spec/checkpoints.pml` failed: a round was removed while its checkpoint was being written, and the index then counted the deleted file as the
start of the chain. The code already took one lock for both, so the model got that lock, and its absence became a mutation.

## CPU

For 20M values on one core, the best of 5 runs on a loaded machine:

| pass | ms | when |
| --- | --- | --- |
| Copy of the parent | 11 | At the first chunk |
| Decoding | 92 | As chunks arrive |
| Checksum | 24 | The same |
| Addition, and its second computation | 34 and 30 | The same |
| SHA-256 and chunk digests | 84 | After the last chunk |

So about 190 of 275 ms overlap with the download. Hashing cannot: peers request chunks in random order, so that they have something to exchange.

The model in memory was hashed for each reader: 4.4 passes and 178 ms per round on 12 real peers. One check now serves the readers of the
next 6.5 s, and the hash that computed the model counts as one. The scrub of the archive hashed one model every 8 s under back-to-back rounds, about 0.12 s per peer and round. It now pauses for 160 s at 80 MB.

## Memory

The peak had risen from 370 to 426 MiB since 0.3.0. Samples of 11 real peers in the exact precision show the cause: 130 MB of the process, the
model, the delta and the peer's own update are the old peak, and the encoding of [symbols](erasure-code.md) now runs at the same time. It holds three copies of
0.4 M at 11 peers, 0.16 M at 24, and 0.001 M at 4,000. Encoding into one preallocated array changed nothing (peaks of 391 to 461 MB against 415 to 465), and was dropped.

After a start, the stable path, the trainer and the symbols each read their own copy of the model. They now share one.

With 400 MB in the compact precision, five of 6 real peers peaked at 2.5 to 2.6 M (one run of three rounds): the cached model, and either the next one or the trainer's delta.
The sixth reached 3.3 M after the last round, while it loaded further models from its disk beside both.
