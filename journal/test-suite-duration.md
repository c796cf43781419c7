# The duration of the test suite

## Problem

CI took 32 minutes on 32 cores. It ran lint, two extra environments and the suite in sequence, the suite on 12 workers.

One run of d82807d with 28 workers, without the two open scenarios, took 528 s and passed. Its tests summed to 12,550 s:

| tests | seconds | longest test |
| --- | --- | --- |
| `tests/simulation` | 8,180 | 89 |
| `tests/cluster` | 2,062 | 75 |
| `tests/spec` | 722 | 73 |
| All others | 1,590 | 45 |

So the worker count set the duration, and no single test did, except the open scenarios at 8 to 15 minutes each. They are non-strict
xfails and cannot fail CI, so they moved to `make test-open-scenarios`.

Two runs of the new `.ci/run`, each in a clean clone with its installation, took 877 s (`dca4441`, with 9 and 16 workers) and 994 s (`e700194`).
Other work used up to half of the 32 cores during both, so they are upper bounds. At `77c45878`, with 1,779 simulation tests and a nearly idle machine, it took 913 s, of which the simulation part took 855 s. With `tests/durations.txt` refreshed from that run, it took 860 s on an idle machine.

## Scheduling

| option | result |
| --- | --- |
| One pytest run with a worker per core | Passed above, but up to 32 fleets of real peers then compete at equal priority. Rejected |
| Two runs in sequence | Computed, not run: 8,180 / 32 + 4,370 / 12 = 620 s, and most cores idle in the second |
| Two runs side by side, the simulation under `nice -n 19` | Chosen. Computed: 364 s for the real-time part, and 12,550 / 32 = 392 s if each test keeps one core busy |

The real-time part keeps its 12 workers. It includes the model checks, although they use one thread: each has a wall-clock timeout,
which a starved process could exceed, and may use 4 GB.

Sorting by duration does not work with `--dist worksteal`: the first worker gets the first 1/32 of the list, and others steal from the
end of a queue. `--dist load --maxschedchunk 1` follows the list. In exchange, more workers set up each module-scoped fixture.
`tests/durations.txt` lists only the 70 tests above 30 s, which bounds the idle tail at about that.

make runs the parts and keeps their output apart, so a part prints nothing until it ends.

## Starting a process

CPU seconds on a loaded 32-core machine, real processes, run alternately.

| variant | importing the CLI and the peer | `tests/launcher/test_run.py` |
| --- | --- | --- |
| `PYTHONDONTWRITEBYTECODE=1`, as many containers set it | 2.30, 1.74, 1.70 | 26.2, 22.6, 22.2 |
| With bytecode files | 1.57, 1.55, 1.66 | 15.6, 15.8, 18.5 |
| With `OPENBLAS_THREAD_TIMEOUT=4` | 0.60, 0.74, 0.75 | 21.6, 21.9, 22.6 |
| With both (chosen) | 0.39, 0.40, 0.37 | 16.1, 14.6, 14.0 |

`perf` showed `blas_thread_server`: OpenBLAS starts a thread per core at import, and each busy-waits before it sleeps. The gain is large
for a bare import and within the noise for `test_run.py`; the reason is not known. `OPENBLAS_NUM_THREADS=1` saves 0.1 s more per import,
but it turns off the product's own thread limit, which the tests must run.

## The simulator

Ten random seeds ran 1.2 million callbacks in 32 s. Of the samples, 61% were in `src/`, 30% in `simulator/` and 8% in the standard
library. No function of the simulator exceeded 4%, and the periodic status checks took 2%.

Alternating runs varied by 25% under load. Where the table says "paired", old and new therefore ran at the same time on one core, which
made differences of 1% visible. The seeds are 800000001 to 800000004, and their trace digests were equal in every variant.

| change | old CPU seconds | new | result |
| --- | --- | --- | --- |
| `gc.freeze()` after pytest's collection; three samples of the simulation tests, paired | 55.6, 45.9, 92.6 | 55.0, 45.2, 91.7 | Kept: 1% |
| `VirtualLoop` without `Handle.__init__`, argument unpacking and `max`; seeds, paired | 12.9, 12.6, 12.2 | 12.7, 12.3, 12.0 | Rejected: 2% for less readable code |
| No young collection when a simulation ends; seeds, paired | 12.7, 11.9, 12.0 | 12.8, 11.9, 11.9 | Rejected: the next full collection does the work |
| Debian's Python in place of a build without PGO; seeds | 10.4, 13.0, 11.0 | 13.0, 12.3, 10.7 | Rejected: no gain |
| `malloc` with huge pages; seeds, one run | 10.2 | 11.6 | Rejected |
| `gcc -O2 -DNOFAIR` in place of `-O1` for one founding search, with compilation; one run | 9.5 | 9.0 | Not applied: the model checks are 6% of the suite |

With `gc.freeze()`, the digests of one sample were compared test by test. Ten of 12 were equal. The other two differ between any two
runs of d82807d too: both run a recovery, which drew its timeline id from `secrets`.

A wrong lead: py-spy attributed 27% of the tests' time to `get_time`, whose `asyncio.get_running_loop` calls `getpid`. `perf` showed 2%
in the whole kernel. Pausing a process on a loaded machine probably favours system calls. The shares above are from a `SIGPROF` sampler.
