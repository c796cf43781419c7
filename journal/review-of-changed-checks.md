# Review of checks that changed with their mechanisms

A model that wrote none of these changes compared each with the check that it replaced. The verdicts are from reading, unless a run is named.

| change | verdict |
| --- | --- |
| `copy_fixture` writes the state file's identity and drops `is_moved` | Sound, with one gap |
| Two tests of `max_update_norm` measure only the parameters | As strict, for a narrower bound |
| `test_values_do_not_affect_the_kinds` was deleted | Justified; one exact assertion became a subset |
| The testbed uses the promise check's checkers (b9874e0) | At least as strict |

## `copy_fixture`

Git cannot hold an inode, so the old fixtures were exported with `prepare-move`, which wrote `identity` and `is_moved`. A prepared store is now a copy, and
is fenced. The helper undoes those two fields and keeps the version byte, the ledger, the votes and the registry, so the old decoders still run. The
unchanged bytes are tested too: `test_moved_fleets.py` opens them as a minority, a majority and a whole fleet of copies.

**Gap.** The present code computes the identity that it later compares. If `get_identity` changed its format, every upgrade in place would be
fenced, and these tests would pass. Only an upgrade of a directory that the old release has run shows that. `_read_identity` has not changed since 0.3.0.

## `max_update_norm`

The product's bound changed (8a8c8d0), and the tests follow it: the tolerance of 1e-12, the seeds and the check of the whole round are the same. The
renamed test fails if statistics count again, and if counters do. Its limit of 1e-307 follows from the new inputs: 5 / 1.7e308 is 2.9e-308.

**Cost.** No fixed bound applies to a statistic, so a faulty box can move a running variance as far as the adaptive limits allow. The training guide and
the guarantees say so.

## `test_values_do_not_affect_the_kinds`

It asserted the rule that f506c8f reversed, because that rule let a variance become negative in models that release 0.3.0 handled. Its replacements
test both directions: what may be a variance is a statistic, and what cannot be one is a parameter.

**Weaker.** The Keras test compared the exact list of statistics, and its successor only requires the mean and the variance. The rule does now take a scale
of ones for a statistic, so that parameter misses stale updates unless the model declares its kinds.

## The testbed's checkers

Each of the 17 test functions of `test_checker.py` is in `test_verdict.py`. Two excuses became narrower: a destroyed update that still has a holder
fails, and an expiry needs the loss of the owner's copy. The converter excuses nothing new.

The three checks of weights assumed that no update is clipped, so they failed every run in which `max_update_norm` applied. The API load and the seeded trainer now
compute each norm themselves, and both passed on 5 real processes with every update clipped. A probe on separate machines has no norm, so that check trusts the
record's clip factors if the setting is on.

## Planted bugs that had stopped running

`test_random_faults.py` imported a deleted class. Its 13 other cases still catch their bugs, with the same seeds and patterns. The bug in the deleted class
is now a removal that ignores a silent box's updates. Seed 3 catches it, and passes without it.

## Expected failures that passed

The workload draws its values in the order of events, so one passing seed shows little. The figures are simulated.

| row and seed that passed | other runs | decision |
| --- | --- | --- |
| `outdated-download-heartbeat-5`, 2 | 40 of 40 seeds pass | Required, and no longer a known issue |
| `H2-fastest-sites-cut-others-slow`, 0 | 11 of 12; seed 7 needs 210 s for 8 rounds (190 s) | Stays |
| `slow-site-stated-rate-true`, 3 | 10 of 12; seeds 7 and 9 fail | Stays, since nothing fixed the path of the votes |
| `coordinator-at-128-kbit-in-20-s-rounds`, 1 | Seed 7 fails | Stays |
| `relay-port-slow-after-acknowledgement`, 1 | Seed 2 fails | Stays |
| A site of 32 on a slow link, with stated rates | Fails without them | Stays |

Seed 7 of `slow-site-stated-rate-true` has a gap of 31.4 s (17 s). It has 16.7 s on release 0.3.0, and now with equal mean sample counts, so the probable
cause is a capped count that costs a second upload.
