# Does anything but the archive grow?

## Problem
A box runs 105,000 rounds a year. A leak of 1 kB per round is invisible in every other test, and is 100 MB by then.

## Choices
- **Half of the peers never restart.** Restarting all of them in turn would reset the leak that the run looks for.
- **Second quarter against the last**, since the settled keys fill the staleness window of 288 rounds first.
- **CPU time is checked, and wall time only reported.** Other load moved the wall time of a round from 0.3 to 2.7 s.
- **Transient directories may differ by one model file per peer.** With a limit of 10%, `scratch/` "grew" by 29% in a
  run of 60 rounds: its size depends on the phase in which it is sampled.

## Memory that looked like a leak
Private memory rose by 0.06 to 0.08 MB per 100 rounds, still at round 1,000 of a first run, which I stopped there. Two things separate that from
a leak of objects:

- `tracemalloc` in one of 8 peers, from round 400 to 800, found 148 kB. The growing lines were the index of the archive (about 250
  bytes per held round, and in so small a fleet a peer holds most rounds) and URL caches of the HTTP server. With 50 peers the
  index explains 0.003 MB per 100 rounds.
- `sys.getallocatedblocks()`, which I then added as a measure, stays between 279,800 and 282,300 from round 400.

In the full run the rise decayed from 0.8 to 0.03 MB per 100 rounds. The rest is probably disk threads that start on demand,
and shared pages that a forked peer touches for the first time. I did not attribute it. If it did not decay further, it
would be 30 MB a year.

## Start-up
CPU time per start-up rose by 22% from the second quarter to the last, close to the limit of 25%. Its medians over 200 rounds
were 90, 106, 124, 99, 108, 118, 141, 138 and 99 ms. Within each of those windows, the slope against the size of the peer's
archive (up to 746 rounds) ranged from -8 to +7 ms per 100 archived rounds, so the machine's load explains more than the
archive does. A cost of a few ms per 100 archived rounds is not excluded.

## Measures and results

```sh
.venv/bin/python -m benchmarks.soak --peers 50 --rounds 2000
```

The benchmark runs back-to-back rounds on real processes on loopback, in 8 sites, with 10,000 parameters. Half of the peers
never restart, so that a leak accumulates in them. Every 20 rounds one of the others restarts, after SIGTERM and SIGKILL in
turn, and every 200 rounds 30% of the fleet does. Every round is verified as in the [round benchmark](../benchmarks/README.md).

Means per peer, of release 0.2.4 or earlier on an 8-core AMD EPYC VM: 11 minutes, 225 restarts, no update rejected.

| measure | rounds 1-500 | 501-1,000 | 1,001-1,500 | 1,501-2,000 | allowed growth |
| --- | --- | --- | --- | --- | --- |
| Private memory, MB | 20.4 | 21.7 | 22.0 | 22.2 | 3% |
| Python's allocated blocks, thousands | 279.2 | 283.0 | 284.7 | 285.1 | 1% |
| Descriptors | 102 | 103 | 102 | 104 | 10% |
| asyncio tasks | 34.4 | 34.3 | 34.3 | 34.3 | 10% |
| Threads | 15.1 | 15.6 | 15.8 | 15.9 | 10% |
| CPU time per round, ms | 33 | 37 | 35 | 32 | 25% |
| CPU time of a start-up, ms | 83 | 96 | 97 | 88 | 25% |
| Wall time per round, s | 0.30 | 0.34 | 0.34 | 0.31 | not checked |
| Wall time of a start-up, s | 0.36 | 0.30 | 0.30 | 0.29 | not checked |
| `data/state`, kB | 4.6 | 6.0 | 6.0 | 6.1 | 10% |
| `data/model.safetensors`, kB | 41 | 41 | 41 | 41 | 10% |
| `data/rounds/`, kB | 114 | 115 | 115 | 115 | one model |
| `data/updates/`, kB | 281 | 286 | 289 | 291 | one model |
| `data/scratch/`, kB | 11 | 11 | 13 | 10 | one model |
| `data/archive/`, MB | 1.1 | 3.2 | 5.4 | 7.5 | not checked |
| Output on stderr, kB | 89 | 260 | 431 | 600 | not checked |

The exit status is 1 if a measure grows by more than allowed from the second quarter to the last. The first quarter is left
out, since the staleness window and the caches fill in it. A start-up lasts from the fork until the peer reports a round.

- **Logs.** A peer writes about 340 bytes per round to stderr, and keeps no log file. Whatever receives them must rotate
  them. The files in the `logs/` directory of a local fleet are not rotated.
- **Memory** still rose by about 0.04 MB per 100 rounds at the end. A peer keeps an index of its archive, with about 250 bytes
  for each round that it holds.
- **Threads** start on demand. A peer has at most 12 for the disk.
- **Start-up time** varies from window to window, so this run would not show a small growth.
