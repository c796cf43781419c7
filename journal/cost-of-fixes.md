# What the fixes after 0.3.0 cost

Every peer now stores erasure-code symbols, and rounds list their settled keys. To find what these and the other fixes cost, `d82807d` (0.3.0) and `6545c10` ran
alternately on a 32-core VM, 3 times each, each with its own virtual environment and benchmark code. Each benchmark had a fresh VM. The tables list every run, in order.
All 12 runs verified their weights and included every update. [The manual](../benchmarks/README.md) has the commands.

## 500 peers, 1M floats, on disk

Each run has 2 warm-up rounds and 4 timed ones. Single rounds took 6.1 to 17.8 s.

| measure | `d82807d` | `6545c10` |
| --- | --- | --- |
| median seconds per round | 10.59, 10.20, 12.70 | 11.48, 10.38, 11.12 |
| update latency p99, s | 16.97, 18.03, 17.03 | 18.87, 18.26, 18.75 |
| CPU per peer and round, mean, s | 0.303, 0.278, 0.275 | 0.317, 0.296, 0.275 |
| mean PSS, MiB | 43.8, 43.9, 43.4 | 47.2, 47.7, 47.8 |

## The main benchmark, with 2 rounds

| measure | `d82807d` | `6545c10` |
| --- | --- | --- |
| round 1, s | 79.9, 79.4, 79.2 | 79.3, 79.9, 79.1 |
| round 2, s | 92.9, 92.1, 91.6 | 94.5, 91.6, 94.5 |
| update latency p99, s | 94.9, 93.8, 93.3 | 94.3, 93.7, 94.8 |
| CPU per peer and round, mean, s | 5.33, 4.85, 4.49 | 5.33, 5.14, 4.69 |
| written per peer and round, mean, M | 4.49, 4.44, 4.65 | 4.70, 4.57, 4.45 |
| peak RSS of the median peer, MiB | 315, 314, 315 | 376, 373, 370 |
| peak RSS of the largest peer, MiB | 368, 371, 370 | 429, 418, 426 |

The reported median of two rounds (85.8 s and 86.8 s) is misleading, since round 1 starts without a download. With 4 rounds on another VM, `ec0e894` had a median round
of 92.2 s, a p99 of 94.0 s, 4.8 s of CPU, 4.7 M written and a peak RSS of 376 MiB. `782c75e`, before the fixes of 0.3.0, had 91.8 s, 94.1 s, 4.4 s, 4.6 M and 369 MiB.

## Result

- Memory grew in every run: the peak by 56 MiB (15%) with the 80 MB model, and the mean PSS by 3.9 MiB (9%) with 1M floats.
- The p99 latency of 500 peers grew by 10%, and the ranges do not overlap.
- Round 2 of the main benchmark took 2.4 s (2.6%) longer in the median, but one of the three runs was as fast as the fastest of 0.3.0.
- The medians of the 500-peer round (+5%), of CPU time (+6% to 7%) and of bytes written (+2%) are inside the range of 0.3.0. Three runs cannot resolve them.

No profile was taken, so none of this is attributed to one fix. Costs that grow with the number of rounds do not show in runs this short.
