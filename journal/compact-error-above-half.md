# The errors of `compact` exceeded three promises

**Found by** independent tests.

## Above half of the change

Uneven sample counts gave 0.52 to 0.54 without a fault. A nearly idle large site gave 0.72 in the simulator.

**Cause.** A small site rounded with a step of up to twice its RMS, on the assumption that it has a small share of the round. It cannot know that: the other sites' counts, norms and presence are known only at the close.

| option | result |
| --- | --- |
| Also give a heavy site a finer step | Fixes steady counts, but not a shift, or an absent site |
| The hubs round more finely when the inputs were coarse | Their rounding is only a fifth of the squared error, so by calculation it covers a mean squared step ratio of 1.42, where 4 is possible |
| **One step ratio, 1, for every site** | Chosen. Each batch meets the limit by itself, so any sum of batches that do not cancel does |

A site of over 72 boxes, whose tree rounds twice more, would still reach 0.503 by calculation. Sums inside a site now have half the step of an update, at one more bit on the LAN, which gives 0.484.
A ratio of 0.95 would do that too, but costs every uplink, and took a simulated commit gap over its limit.

**Cost,** in bits per value of a site's upload, for Student's t with 5.5 degrees of freedom. The download is unchanged.

| site, against the mean size | step ratio before | before | now |
| --- | --- | --- | --- |
| A quarter or less | 2 | 1.47 | 2.19 |
| Half | 1.41 | 1.77 | 2.19 |
| Equal, or any in a small even fleet | 1 | 2.19 | 2.19 |
| Four times | 0.5 | 3.09 | 2.19 |
| Mean of the 4,000-peer fleet's sites | | 1.99 | 2.19 |

So the smallest sites upload 49% longer. Round times were not measured again.

## Above `--max-update-norm`

A faulty box moved the parameters by 1.09 times its share of the bound. Its norm is measured before the roundings, each of which adds its squared error.

**Fix.** In `compact`, updates are scaled to 0.8 times the bound. The growth is 1.1 for smooth data, and its expectation is at most 1.17 for any data. A piece of one value, at a chunk's boundary, could nearly double, so pieces below 1,024 values now get a finer step.
The remaining margin is then several standard deviations, and no worst case: an unbiased rounding has none below 1 + the step ratio. The batch's measured errors would allow a smaller margin, but a relay must predict the clipping before it rounds.

**Cost.** Honest updates between 0.8 and 1 times the bound are scaled too.

## Above `error_bounds`

In one of 123 rounds, one tensor's error was 1.16 times its bound. A repeat of that load gave 0.97 to 1.02 in 492 samples, so it was no ordinary noise.

**Likely cause.** The record had the *expected* error. If no update of a round changes a tensor, its momentum is a multiple of the last step, and so close to the next one. Few values then have an error, and their sum varies widely.
In 2,907 such roundings of 6,000 values, 0.9% exceeded 1.16, and the worst had 1.41. That load has momentum, and a tensor which a third of the updates leave unchanged. The original run could not be examined. Sparse deltas do the same: up to 3.1 in the simulator.

**Fix.** Each rounding reports the sum of its actual squared errors, which saves a pass. All 2,907 are then within 1e-6 of their bound. The errors of several roundings of a very sparse tensor can still add up to more than the root of their squares.

## The float32 checksum

A wrong vector can pass the fast projection with up to 8.7 tolerances, which is 1e-6 of its cell's magnitude. No wrong sum commits through that alone: exact tensors are summed by two implementations that must agree in every value.
A rounded tensor is summed once, and any tolerance of that size hides only an error far below the rounding of the value that dominates. This is from reading the code, which is unchanged.

**Tests.** `tests/simulation/test_compact_bounds.py`, `test_roundings_of_one_batch_stay_within_half_of_its_norm_and_within_the_growth` and `test_stated_error_of_a_rounded_input_is_the_actual_one`.
