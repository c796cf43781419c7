# Six checks were wrong or too lenient

**Found by** reviews, and by two runs that failed although the product was right. None of the stricter checks has found a bug in the product.

| check | mistake | now | test |
| --- | --- | --- | --- |
| Retention, in the promise check | It counted unchanged rounds towards `keep_rounds`, so `controls` failed with seed 166830 | It also keeps the last rounds that changed the model. Before an upgrade, the old release may have counted either way, up to one round | `test_archive_check_does_not_count_an_unchanged_round_as_trained` |
| The dashboard, in the same run | It called an update late after unchanged rounds | It subtracts the count that the `ledger` check verifies | That seed's record passes |
| Momentum, in the promise check | Any outage excused a loss | It also takes a lost disk, a roster change, an old release, or the round that turned the momentum on | `test_outage_excuses_a_lost_momentum_only_if_a_quorum_may_lack_the_change` |
| `unchanged_round_count`, in `verify_rounds` | Any value up to the true one passed, as an older checkout sends 0 | It must be the true one. The testbed's `ledger` check already required that of every checkout | `test_verification_requires_that_an_unchanged_round_is_not_counted_as_staleness` |
| The norm margin, in the simulator | After a switch to `exact`, an update could have either limit | See below | `test_missing_margin_after_a_switch_to_exact_is_found` |
| P4, in the simulator | See below | | `test_box_without_the_running_release_counts_as_connected_once_its_component_knows_of_the_next` |

The planted roundings had all switched the subtractive dither off. `plant_shifted_subtractive_dither` now biases it by a twentieth of a code, and the checker finds that.

## The norm margin
The workload records its peer's precision before and after each submission. An update that was compact throughout must have the margin. One that no owner or relay can have rounded must not.
Either limit still passes where the timing decides: an attempt spans the switch, a relay may have been compact, or an absurd value may be too large to round.

## P4 with seed 1910000155 and `--peers 5:12`
One box lacked release 1.2.0, which the fleet ran. It then got 1.3.0, whose commit only one peer learned of before it was cut off. The checker counted the box as healthy, since it had the highest committed release,
and so saw a quorum. But the other two ran 1.2.0 and could not know of that commit, so no correct peer could have switched. A host now also needs the highest release that its own component knows of.
