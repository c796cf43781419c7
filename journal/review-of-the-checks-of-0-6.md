# Review of the checks that changed for release 0.6.0

Every modified or deleted line of `tests/`, `simulator/`, `promise_check/`, `testbed/`, `spec/` and `docs/guarantees.md` from 20e780d7 to 484e6d35 was read by a developer who wrote none of them.
A second developer read the later changes up to 971b32f4: the monitoring checker accepts an unknown duration in a run with a wrong clock, and requires the ratio of every idle site.
Changes that only follow a new name, signature or wording are not listed. No change hides a wrong model, a fork, or a lost round or update. The [previous review](review-of-changed-checks.md) has the earlier ones.

## Looser than necessary, and tightened

| check | what it allowed | now |
| --- | --- | --- |
| The [sweep's](sweep-of-deadlines.md) timeout of a command | 600 s for every command, chosen after three seeds had exceeded 90 s. The reason given, a hand-over of whole models, fits only a removal | 600 s for a removal, and 150 s otherwise: 90 s and the documented wait of 60 s for a catch-up. The fixed seeds pass, and [1 of 179 others](sweep-of-deadlines.md#open) exceeds it |
| The sweep's two expected failures | Any violation, also of P1 to P3 | Only that of the known issue's checker |
| `test_round_names_the_site_of_a_box_that_loses_power…` | The sum of two phases, in both cases | The sum only for a loss at the instant of the commit, where the box has not promised yet. The original assertions hold after 2 s, and in a new case after 0.5 s |
| `test_black_hole_is_detected_in_about_10_seconds` at 0.5 s | A strict expected failure became a lenient one, so a return to 16 s would have passed | A further case requires 14 s. The one with 12 s passes on its seed, and keeps its mark, since other seeds miss it |
| The monitoring checker | "No coordinator answers" ended the checks of liveness, also with a stable quorum on fast links | Only without a quorum, or beside a slow link. 28 seeds pass, and the planted bugs are found |
| The test of an idle site under frequent changes | Its case with a planted bug was switched off, and the checker does not find that bug | Both cases run, and the test itself requires a judged ratio. The checker still accepts a missing one |

## Cases that passed, and were then expected to fail

| case | verdict |
| --- | --- |
| `catch-up/lagging-peer-finishes-downloads`, seed 9 | **A regression** from 20e780d7, on a seed that the suite did not run before. It has been [fixed](coordinator-behind-since-its-election.md), and is required |
| Seeds 65 and 69 of the sweep | **Regressions** from 994a8a05 that break P4, found when this review ran the first seeds again. They were in no test. [Open](sweep-of-deadlines.md#open) |

The other new expected failures have new set-ups: two seeds of the sweep, a slow hub in the monitoring, and a Flower config from the environment. They were not run at 20e780d7.

## Looser or different, for a reason that is right

| check | verdict |
| --- | --- |
| The monitoring checker accepts any site beside a slow hub | It is a known issue with a test of its own |
| It accepts any site just after a removal, and `lagging` after a change that split a round | Those statements are true. The 10 s of retries to a removed hub behind the first are an untraced lead |
| `simulator/connectivity.py`: a host without its component's highest release is not connected | It cannot speak that wire version. A new test shows that it counts again as soon as it can |
| `check_archive` accepts either counting for an old release; `check_dashboard` counts late updates by staleness | Both follow documented rules. Without an old release there is one candidate, and another check recomputes the staleness |
| `test_recovery_by_removed_peers_stops_the_fleet_only_until_one_more_command[False]` | It asserted that two histories never meet, which was the bug. It now has the other case's assertions |
| `test_warnings_name_the_limits_of_the_promises`: no warning at a period of 420 s | The warning was false. A new test has both sides of the true bound |
| `test_ledger_that_a_command_downloads…` measures the head | Commands download that, and the limit is the same. `members add` and `recover` still fetch the log |
| Flower: two tests of the deleted probe are gone, and fixed node counts and file operations in `configure_train` are refused | Their code is gone, and the refusals are documented. Each former expected failure remains as a required refusal or match |
| `test_invalid_commands_change_nothing` no longer refuses `--round` with `--statistics` | That is now allowed, and has a test. The case requires the refusal of a pattern without a match instead |
| `test_unchanged_round_count.py` is deleted | Its count was replaced, and `test_admin_round_count.py` tests the new one |
| `test_model_slots.py` passes a retry key | Each client's attempts share one, as in the routes. The limits are the same |
| `test_restarted_minority_lists_the_sites…` and `test_probes_and_check_follow…` read `last_heard` | The same times and tolerance, and the first also requires that no outage is claimed |

Stricter: `check_momentum`, `update_limits.py`, `verify_rounds`, the evaluator's test, and `test_open_scenarios.py`, which CI now runs and five safety checks can fail. `spec/` only gained properties and mutations.

## The promises

| promise | new words | verdict |
| --- | --- | --- |
| P2 | While the disks have space | No weaker: it was already among the page's assumptions |
| P3 | A pause or a full archive defers an update; a prune makes its state 410 | No weaker than the manual as a whole, which contradicted the old words. Neither loses or repeats an update |
| P4 | The uplinks of several slow sites with a majority must carry a model in 42 s | **Narrower,** from one such site to several. It is a physical bound, and `init` warns from it. The exceptions for a series of changes and for `model set` are gone |
| P5 | 10 Mbit/s holds at the defaults, and a period near 540 s leaves 60 s | The condition is the old one. Its example was too general, and `init` warns from the bound |

## New tests

None of those that were read asserts nothing. The tests of the manual, the dashboard and the slow API transfers use real time, but wait for conditions and assert no duration. Those of the manual and the transfers passed one run at the lowest priority, with a load average of 33 to 50 on 32 cores.

`store-v10` has no continuation file, which is all that format 10 adds. `store-v10-segmented` has both kinds, and its test fails if either is renamed.

At 97751117, each test that the known issues name exists and is marked, and each mark has a row. Three open bugs had neither, and now have both: [the logs of a long history](long-history.md#what-still-grows),
[sums beside API transfers](sums-ignored-the-memory-limit.md), and [WAN bytes after a restart](misleading-command-output.md).
