# Fairness of the API, and the memory limit

## Problem

One client could stop the rounds or lock the others out. On 58b758e, with real processes (`tests/api/test_fairness.py`):

| input | result |
| --- | --- |
| 32 threads request `/holders` from one of 5 peers, at 80 MB | 1 round in 120 s. Each request had five peers hash a model, in the threads that the round needs |
| 40 uploads that send a byte every 0.5 s, or 6 that do so after 1 MiB | A submission got 503 after 30 s: they held the 4 slots |
| 6 slow readers of a model | A download got 503 after 30 s |
| 512 long polls with the token | Every new connection was reset, since it was the only one that had not shown the token |
| 4,000 abandoned long polls with 8 kB headers | 109 MB more resident memory |

## Options for slow transfers

The slots bound memory, so they have to stay. None of the rejected options was built.

| option | why not |
| --- | --- |
| A minimum rate | Any rate that an honest remote client meets still holds a slot for longer than the queue's timeout at 80 MB |
| Spool bodies to disk | One more model written per update, and a new way to fill the disk that voting needs |
| A budget of received bytes | Uploads that each have half of their bytes deadlock, unless each reserves its whole size, which is a slot again |
| Preempt the slowest transfer | Five honest slow clients preempt each other for ever |
| **Preempt only the newest slot**, once it has waited 2 s for its client while others queue | Chosen. One slot always turns over, and the older transfers finish at any rate |

An upload takes its slot after its first 64 KiB, so one that trickles from the start costs nothing. A queued request now times out only
if the queue does not advance. Each stalled transfer ahead of it still costs it 2 s.

Every route that asks other peers has slots too. Only long polls are cancelled with their connection: aiohttp's
`handler_cancellation` would release a slot while its read still runs in a thread, and a client that connects and
leaves could then queue unlimited disk work.

Two tests asserted the old behaviour. `test_body_waits_for_a_free_upload_slot` required that stalled uploads block a fifth, and
became a test of the same bound with uploads that are being acknowledged. The test of the connection limit required that a new client is
refused at the limit. It now requires that a flood without the token displaces at most one connection that has it.

## Memory

Under `ulimit -v` a peer with too little memory failed with `MemoryError` in every round, and under a cgroup the kernel would kill it. The need is now
computed at the start: the process's size then, a fixed allowance, 4 models for a coordinator's round, and 3 for one API transfer of each kind.
The counts come from reading the code. `tests/launcher/test_memory_limit.py` checks them: three peers train 80 MB within 2 MB of the limit that
the refusal names, under `RLIMIT_AS` and under `RLIMIT_DATA`. The cgroup limit is tested only with a directory of files in its format.

With fixed slot counts the need would have been 14 models. Deriving the counts from the limit halves it, and API clients cannot take a round's memory.
