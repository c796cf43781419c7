# Trainer isolation

## Problem
A peer votes, relays and archives, so a fault in a user's training code must not stop it. A thread cannot give that: it
cannot be killed, a C call that holds the GIL freezes the event loop, and a segmentation fault ends the process. But a
second interpreter per peer is too much for 1,000 peers at 60 MB each.

## Options
Both executors are built. Times are one hand-off with a trainer that returns its input: median (maximum) of 9
alternating runs on a shared AMD EPYC VM. Copying 80 MB takes 7 to 10 ms there.

| executor | 4 MB | 80 MB | first call, 80 MB | allocated in the peer | other cost |
| --- | --- | --- | --- | --- | --- |
| thread | 1.3 (1.4) ms | 14 (36) ms | 89 ms | one model | none |
| child process, two memfd files | 4.2 (8.7) ms | 41 (67) ms | 196 ms | one vector | 26 MB private memory, 1.2 s to start, two shared buffers |

`MODULE:FACTORY` runs in a process. The built-in trainers run in a thread, and subtract in place in their copy of a
float32 model, which saves a third buffer.

The process adds two copies to the thread's copy and subtraction: the model into shared memory, and the vector out of
it. The aim was one. Mapping the vector in the peer would save the second, but a thread left behind by the trainer could
then change bytes that the peer had already hashed. At 14 ms against a 3 s fit, the copy stayed. Loading and exporting
the 20M-parameter PyTorch example adds 6.6 ms.

A `Client` pays more: `compute_delta` takes 102 ms at 80 MB and `submit_update` encodes for 91 ms. Nearly all of both
is the safetensors library's `save`, so writing the file directly is the next step if that path matters.

Rejected without measuring:
- `multiprocessing` pickles its messages, and forking a peer would copy its threads' locks and its TLS keys.
- `RLIMIT_AS` limits address space, of which PyTorch and CUDA reserve far more than they use. The peer polls resident
  memory instead, and `oom_score_adj` covers a leak that is faster than the poll.
- Skipping later rounds while a fit is still running would spare the others their collect timeout. With back-to-back
  rounds, though, the fleet would then race ahead and a merely slow peer's updates would all expire.

## Details that matter
- A parent-death watchdog thread in the child would need the GIL. `PR_SET_PDEATHSIG` does not.
- End of file on the socket does not prove a crash, nor the reverse: a forked data loader keeps the socket open. The peer
  also polls `waitid`, and leaves the zombie until it has killed the group, so that the group id cannot be reused.
- The trainer is restarted after an ordinary exception too. Its state is unknown then, and there is one recovery path.
- Round 0 of a custom trainer is also computed in a child. Otherwise the launcher would import PyTorch and every forked
  peer would inherit it.

With the 20M-parameter example on 10 real peers, the peak resident memory of a peer was 300 to 479 MB and that of its
trainer about 760 MB.
