# The forecast of `init` and `members`

An operator has to choose a precision before any round has run. The link bound alone said neither what a round takes nor
what it costs a yard in traffic and flash writes, and its warnings assumed raw sizes in a compact fleet too.

The forecast takes the sizes from the layout: a tensor that is never rounded counts in full, so a model of small tensors gets
no recommendation. It cannot know which tensors a trainer freezes.

Its constants were fitted to testbed runs of 24 real peers on one machine, so the agreement below is no independent test. M is the model's size.

| figure | exact: forecast | measured | compact: forecast | measured |
| --- | --- | --- | --- | --- |
| seconds per round, `main` with 80 MB | 97 | 92 (release 0.3.0) | 11.9 | 12.0 |
| GB per month at 10 Mbit/s, `main-shares` | 37.3 | 38.3 (2 MB) | 31.8 | 32.2 (20 MB) |
| written per box and round, in M, `main-shares` | 4.5 | 4.57 (2 MB) | 1.93 | 1.78 (20 MB) |

The first formula gave 1.27 M of writes in the compact precision. It left out the archive, whose whole models and symbols are
0.5 M per box among 24 peers, and nearly nothing among 4,000. The processing time of 0.06 s per MB is that of a server's cores,
and the forecast has no term for the protocol's own time in a large fleet. On a machine with a load of 85, that run of 20 MB took 6.4 s
per round, against a forecast of 3.0 s.
