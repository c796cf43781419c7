# One set of checks for the testbed and the promise check

## Problem

The testbed and `promise_check` each had a checker for P1 to P5, and the testbed's took its ledger rules from the product's
`hubfleet.audit`. The change after which acknowledged updates no longer expire had to be made in both, and they then differed: the
testbed excused an expiry after the loss of any copy, the promise check only after the loss of the owner's, with 24 later keys settled
in another peer's absence.

## Decision

The testbed records as before, and `testbed/verdict.py` converts the finished history to `record.jsonl`. Writing the events during the
run was rejected: the measurements need the history anyway, and the peers would share the disk and the cores with a second recording.

## What the promise check missed

The 26 cases of the testbed's checker tests were run through the converter first. Four planted bugs were missed, which the first two rows
explain. Reading both checkers found the other rows, and each got a planted bug of its own.

| gap | addition |
| --- | --- |
| A fork seen only in one peer's answer, outside a status | The event `claim` |
| A minority under partial links, flapping or moving peers | The event `cut` |
| Catch-up after the load; rounds reported after the last record was read | The event `end` |
| Empty rounds end `commit_gap`, and `inclusion` fails on the testbed's deliberately slow sites | The check `update_gap` |
| An update that is rejected twice; a `clip_factor` or capped count out of range, where `limits` has no norms | Rules in `ledger` |
| An update that is included only after the settling time | `is_final` on `update_state` |

The first idea for the minority was to list the peers without a quorum in each condition's `cut_off`. That is wrong when faults overlap:
a peer can carry a round from the majority into a side that never has a quorum. Restarting the interval whenever a side gains a peer is
sound, but weaker than the old bound on who could have reached a peer. `cut` has the maximal intervals of that bound.

The old and the new path were then run on 10,000 random histories of 5 peers, with overlapping faults and late or missing reports.
They failed the same checks in each (`catch_up` 6,355 times, the commit gap 4,960, `minority` 4,791; 769 histories passed), and gave
the same longest gap.

## Cost

Synthetic histories with F1, F2 and F3 and one update per peer and round; one run each, on a loaded 32-core VM. The new path includes
writing the record. Memory is the growth of the peak RSS. The model's size does not matter.

| peers x rounds | old | new |
| --- | --- | --- |
| 4,000 x 20 | 0.9 s, 12 MiB | 4.5 s, 223 MiB |
| 10,000 x 20 | 2.9 s, 36 MiB | 12.8 s, 503 MiB; a record of 143 MB |
| 10,000 x 60 | not measured | 30.6 s, 1,399 MiB |

That is about 2.5 KiB per update, after the peers have stopped. Freeing each event as `History` copies it saved 180 MiB at 10,000 x 20.

No lines were saved: the converter is nearly as long as the checker was. The gain is that each rule is written once.

## Left as it was

- **Connectivity** (`testbed/connectivity.py`, formerly the timeline). The promise check takes who is intact as input, and only the
  testbed knows its faults.
- **`weights`.** `formula` and `limits` recompute the promise check's own deltas. The seeded workload has a check whose cost does not
  grow with peers x parameters. The testbed's three checks of weights and `tests/cluster` now share `promise_check.workload.compute_weight`.
- **`fetch`, `holders`, `rejoin`, `update_refused`.** They run against the live fleet. `archive` expects 5 holders, for which a run would
  have to wait on its shaped links. Their results enter the record as observations.
- **The other copies of the weight formula.** The product's and the audit's must stay apart, the learning benchmark varies the exponent,
  and the simulator's checkers share no code with the other harnesses.
