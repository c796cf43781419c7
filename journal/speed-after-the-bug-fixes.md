# What the bug fixes cost on the main benchmark

The fixes changed the rounding of `compact`, the downloads and the records. So `testbed/scenarios/main.toml` with `settings.precision=compact` ran before and after them:
24 real peers, 80 MB, one idle machine with 32 cores, three times each and alternately. Every run verified its weights.

| median and range | 9653e45c | 7bd7415c |
| --- | --- | --- |
| Seconds per round | 8.51 (8.24 to 8.60) | 8.36 (8.25 to 8.46) |
| Update latency p99, s | 9.02 (8.96 to 9.23) | 9.00 (8.97 to 9.17) |
| Upload of a 10 Mbit/s site, models per round | 0.074 | 0.074 |
| Largest error over change | 0.38 | 0.43 |

This fleet shows no cost in time. Its slow sites already had the usual rounding step, so it cannot show the [49% more upload](compact-error-above-half.md) of the smallest sites among 4,000 peers. That size was not run.
