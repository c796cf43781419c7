# Tests that changed with store format 3

A fault test may not be relaxed to pass, so every removed or changed line of the tests, checkers and fault injectors of 58b758e was
read again, apart from the change that caused it. Changes that only follow a new name or signature are not listed. No change hid a
wrong model, a fork or a lost round.

## Weaker than necessary, and restored

| test | what had been dropped | now |
| --- | --- | --- |
| `test_round_survives_the_destruction_of_its_archive_holders…` | It required 3 copies instead of 5, since an absent holder has a grace period | 3 after each loss, and 5 after the grace period |
| `test_round_waits_for_the_second_upload_of_a_slow_site…` | Any outcome of the oversized update passed | The exact set is included, that update is reported as `expired`, and the record names its peer |
| `test_peer_whose_own_removal_was_abandoned…` | The peer was no longer told of its removal | It is drained, and then takes another peer's hand-over |
| `test_holders_are_distinct_available_peers_in_as_many_sites…` | Sites were not checked above 15 peers | They are checked unless a peer is at the load limit |
| `test_outliers.py`, deleted with the rules that it tested | A fleet of 4,000 with its record size, stale norms, fleets of 2 and 3, and an absurd update among zeros had no successor | In `test_limits.py` |
| The simulator's P2 checker | Any peer could delete a round for a prune that had not committed | Only one whose disk has lacked space. A planted bug that the relaxed checker missed now fails. Further deletions of such a round are exempt too, but the heal requires it to be pruned or on 5 disks |

Two results of the product showed while restoring them:

- With `max_staleness` 0 and a site that needs 63 s per upload, an oversized update in a mixed batch expires instead of being clipped, since it would need a third
  upload. It is reported, and the site's other updates are included.
- Of 4,000 log-normal norms (sigma 1.2) and counts (sigma 2), 27 to 36 ordinary updates per round are clipped, and 30 to 54 others capped (3 rounds, computed).
  The rules of 58b758e included all of them in full. `status` names those peers, so such a fleet is always `degraded`.

## Following new behaviour, and as strict

| tests | change | why it holds |
| --- | --- | --- |
| `test_api_errors`, `test_members`, `test_rounds`, `run_even_split` | They run `hubfleet start`, or wait for round 1 | Rule S10. Their assertions are unchanged, and the planted bug is still caught |
| `connectivity.py`, `can_destroy_disk` | A peer counts for a quorum once it has joined | Rule S10. The heal still requires every peer to vote |
| `restore_old_copy`, `restore_unused_bundle` | Replaced by `restore_backups` and `reimage_hosts` | Stricter: hard links and single files too, and no precondition that others know of the peer |
| `_can_change`, `prune_rounds` | Removals no longer spare archive copies, and prunes no longer spare the window | Stricter |
| The simulator's hold phase | 4 commits in 5 commit gaps while a host is faulty, instead of 2 in 3 | Only with the new faults. The P5 checker bounds each gap as before |
| The P2 checker's pruned files | A record inside the staleness window may stay | Rule S9. Its model must go, and its updates must keep their states |
| The P3 checker, `test_faulty_updates`, `test_update_limits`, the promise check's `outliers` | An oversized update is clipped or capped, not rejected | Independent models of the limits check each factor. An ordinary update must have none, and only an impossible one may be rejected. A clipped update's metrics now count |
| `test_diagnosis` | Runs without update limits | Its counts have a long tail, and a capped one is rightly named. `test_update_limits` checks that summary |
| `test_stores::test_round_outlives_its_archive_holders` | 3 copies instead of 5 while a holder is off | Rule S9. The simulated test above and the promise check's `archive_repair` require 5 after the grace period |
| `test_placement`: moves on a removal, peers without space | Under twice the removed peer's share moves. The second test went with its function | The load limit. No other round may move, and both `test_retention` files cover low disks |
| `test_retention`, `test_maintenance` | Only the latest round cannot be pruned | `prune` works inside the window |
| `test_membership` | The operator accepts the named loss | Without that, the change must be refused, and the refusal must name the round |
| `test_recover` | Waits for the repair of every round, not of one | The repair is paced. The audit is unchanged |
| `test_arithmetic`, the promise check's `dtypes` | A 16-bit sum may take either neighbour | Each also bounds the bias, which rounding to the nearest value fails |
| `test_data_path`: 8-bit pieces | Slices to a hub in the same site are quantized too | Tied tensors must stay equal. The set of frames is still exact |
| `test_body_waits_for_a_free_upload_slot`, `test_api_limits` | A stalled client is displaced | The old test required the starvation. The bound of 4 uploads is in `test_model_slots` |
| `test_planted_bugs`, `test_bug_in_another_checkout_is_caught` | The voters' check is disabled with the planted bug | Otherwise the wrong model never reaches the checker under test |
| `test_alerts` | The alert uses `hubfleet_expired_updates` | Same case |
| The promise check's `rolling_upgrade` | Replaced by `upgrade` | Wire versions 2 and 3 do not connect. The same random faults follow |
| The promise check's `availability` and `acknowledgement_delay` | A 503 during an interrupted removal is exempt, and the answer of a peer that a recovery removes counts | The first needs the new fault and its message. The second is an answer that the client did get |

## Wrong tests, replaced

| test | error | replacement |
| --- | --- | --- |
| The promise check's audit of a round | Its deadline equalled one request's timeout, so a slow peer left no retry | One further peer is asked. The required result is the same, and P2 has no time limit |
| `test_updates_of_connected_peers_are_included` | It required an update that is acknowledged while its last round closes, which P3 exempts | Exempt only from 0.1 s before that round's last close |
| `test_only_gateways_have_links_to_other_sites` | It allowed any 2 links per site, and assumed that importers retire theirs within 150 s | Only the coordinator may have any, and at most its importers' 3 |
| `test_one_batch_leaves_and_one_model_enters…` | It assumed that no count is near the cap | The exact bytes, with one more batch for each such count |
| `test_round_with_a_short_collect_timeout_waits…` | Polling could miss the close, so the hub failed after its sum | The hub fails within 1 ms of the close |

[seed-dependence.md](seed-dependence.md) has the failure rates of the last four on other seeds.

## With the round state machine

The voters' checksum of a model, objections, `Flag.STAGED`, the measured uplink rate and the weighted shards no longer exist.

| test | reason | replacement |
| --- | --- | --- |
| `test_checksum`: correct models pass, `test_negative_residues` | No voter checks a model against a tolerance. Every peer rebuilds it | For the same inputs, a second `Layout` with differently aligned buffers must report the same result. The residues must still be cleared |
| `test_wrong_model_is_found_in_every_dtype`, `test_wrong_sha256_and_wrong_header_are_found` | The same | Each error, now with the header, must change the reported result, and a wrong delta must fail in every chunk. `test_round` requires a quorum for one result. `test_wrong_arithmetic` covers a wrong SHA-256 |
| `test_wrong_sum_is_found_in_the_shard_of_its_hub_only`, `test_shards_consist_of_whole_ranges` | The unit of a checksum is the chunk | The same errors must be found, and only in chunks of that shard. `test_no_cell_spans_two_shards` |
| `test_slices_follow_the_downlinks_of_the_hubs` | Shards are equal | None for the weights. Shards differ by less than one chunk, and `test_round` requires a backup for a slow hub |
| `test_pacer`: the two tests and four assertions on `saturated_bytes_per_second` | The pacer no longer decides that an uplink is slow | The window must match the link rate. `test_progress` covers the rule that now finds a slow worker |
| `test_importers_form_a_tree_below_the_first_hub…` | Each hub is a root | Every importer must reach a hub in 3 steps, and each hub has children |
| `test_each_flag_has_its_own_bitmap` | One flag less | `test_round` covers staging by the reported results |
| `plant_vote_before_model_is_stored` | A quorum has the model before the proposal, so the voters' bug alone has no effect | It is planted with an early proposal, while a majority stores models 2 s late. The early proposal alone must violate nothing |
| `plant_delta_applied_twice`, `plant_unchecked_sums`, `test_bug_in_another_checkout_is_caught` | There is no voters' check to disable | The same bugs and checkers |
| `test_change_that_every_round_leaves_out_postpones_no_later_round` | `Staging.has_live_quorum` now also decides whether a change is accepted | The quorum is lost at the proposal, as the test describes. The assertions are the same |
| `test_authorship` | The coordinator refuses a batch without a checksum before it verifies signatures | The forged batches have a valid checksum and placement, and must be refused for their signatures |
