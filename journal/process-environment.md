# A peer in an unusual environment

The tests are in `tests/launcher/test_process_environment.py` and `tests/unit/test_shared_stderr.py`.

## A stalled reader of stderr

**Problem.** Log entries were written on the event loop. With a stopped log collector the pipe filled, and the peer sent no heartbeat, served no
request and ignored SIGTERM. The [earlier fix](progress-bar-in-log-lines.md) had removed only the wait for a lock.

| option | why not |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag is shared with the shell and other peers, and does nothing for a file. |
| `logging.handlers.QueueHandler` | It misses the trainer's output, tracebacks and the last error message, and its listener is joined without a timeout. |
| Let the trainer block | The box would contribute nothing, and each round would wait for its collect timeout. |
| Drop the trainer's output as soon as the queue is full | A burst would lose output with a healthy reader. |

**Choice.** One thread writes a queue of 1 MiB, which replaces `sys.stderr` in a peer. The trainer's output waits up to 2 s for its quarter of the queue,
once per stall. An exit waits 2 s for an empty queue. **Cost.** One thread, and SIGKILL loses what is queued.

`cluster up` must not drop its result lines, so it still blocks on stdout while its peers go on. A stop signal now redirects a blocked descriptor to `/dev/null`.

## Closed standard descriptors

The event loop's epoll descriptor became descriptor 2, and libuv aborts when it closes one below 3. A file of the store could have received log entries
the same way. Every command now opens `/dev/null` there first. The first version let the file object own the descriptor. Replacing `sys.stderr`
closed it again, and the peer's lock took its number. The exit code was still 0, so only a test that reads `/proc/PID/fd` found it.

## Unknown disk statistics

CephFS reports -1 free inodes, which looked like a full disk. ramfs, and FUSE without `statfs`, report 0 of 0 blocks, with the same effect. Both now
mean no limit, and only a failed write shows a full disk. The tests imitate `statvfs`; no CephFS was mounted.

## A box that has lost its address

A running peer keeps training through the connections that it dials, but its next start failed with `cannot listen`.

| option | why not |
| --- | --- |
| Fall back to every interface | It exposes a port that the operator has restricted, for example while a VPN is still down. |
| Always start without the address | A directory that was copied to the wrong box would run beside the real peer. |

**Choice.** A peer that has joined binds with `IP_FREEBIND` and logs a warning, so it accepts connections again if the address returns. A directory that
has never joined still fails. The guard is the existence of `data/model.safetensors`, since a failed first start already creates the store.
A copy of a used directory then started on another box too, which the [independent test](independent-test-of-the-adapters.md) corrected.

## Processes that outlive the trainer

A daemon of the trainer still survives it. A marker in the environment would need a read of every process's `environ`, which can hang. A subreaper in the
trainer's process ends with its crash. The right mechanism is a supervising process per trainer, which was not built: the systemd unit ends such processes with the peer.
