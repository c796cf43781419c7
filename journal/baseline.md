# Baseline

Commit `9b4f386` (tag `baseline`) is the first complete version, with HEAL's data path: each peer sends its whole update to
one hub, and the spread ignores sites. Later commits are timed against it.

All figures are from real processes on one 32-core AMD EPYC VM, with 1M floats, mutual TLS and fsync.

| run | result |
| --- | --- |
| `python -m benchmarks.rounds --peers 200 --sites 20 --rounds 10`, idle machine, 3 runs | 2.44, 2.32 and 2.25 s per round; latency p50 2.2 to 2.4 s, p99 2.7 s, max 3.0 s; 100% included; 8.05 MB sent and 54 MiB PSS per peer |
| 1,000 peers on shaped links (`sites-1000.toml`), one measured round, beside another run | 130 s per round; p99 145 s; 100% included; up to 26 M down and 44 M up at a site without a hub |

The 1,000-peer run broke P4: peers of a 54-peer site on a 25 Mbit/s link did not hold round 2 within 60 s, because each
fetched its own copy. The baseline also has the faults that `promise-check.md` and `hub-election.md` describe. It is a
yardstick, not a release.
