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

# Scripted simulations that became rows of the table

The tests are those of 96e1e8d under `tests/simulation/`, and the rows are in `simulator/scenarios/table/`. Unless a line says otherwise,
the row has the test's fleet, workload, fault and limits. [scenario-table.md](scenario-table.md) has the pass rates. "Models" are payload bytes
divided by the bytes of the weights.

Differences that apply to many rows:

- **Seeds.** pytest runs one seed of each row, the test's first. Tests with 2 to 8 seeds lose the others there, and `--seeds` runs any number.
- **Hub count.** A row that needs a site without a hub, or that stops all hubs, sets `hub_count` to the 2 that its fleet got by default.
- **The relay** was computed from the site tree. It is now the first peer to which its site has sent two updates.
- **The close** of a round with a straggler was a private flag. It is now a hub's first payload after 5 s of idle links, at least one period after the last commit.
- **The proposal** is now the first payload from a hub's site for a peer that is no hub.

## `test_data_path.py`
| test | row | limits | difference |
| --- | --- | --- | --- |
| `updates_in_overlapping_batches…` | `aggregation/relay-cut-from-its-site` | Round 2 has exactly the 18 fresh updates; the audit | Does not assert that the coordinator refused an overlapping batch, so the test stays in `test_overlapping_batches.py` |
| `relay_that_was_presumed_dead…` | `aggregation/relay-paused` | Its senders use another peer within 30 s, in the same round; 11 fresh updates; the audit | Does not assert that both copies reached the hubs, so the test stays in `test_overlapping_batches.py` |
| `site_is_included_although_its_relay_cannot_reach_one_hub` | `aggregation/relay-cut-from-hub`, `-coordinator` | 12 fresh updates; the hub stays; the audit | The cut starts once the relay is known. The forwarded message is not inspected |
| `peers_in_sites_of_their_own…` | `aggregation/one-peer-sites` | 3 complete rounds; before the spread a site sends at most 1 model, and nothing to a peer that is no hub | The hubs' own uploads are not inspected |
| `no_peer_in_a_site_of_100…` | `aggregation/site-of-100` | 17 vectors and the model | Counts all payload, and even sample counts. Its two lower bounds described the tree, and are gone |
| `one_batch_leaves_and_one_model_enters…` | `aggregation/one-model-each-way` | 1 model up and 1 down for each site without a hub, in 3 complete rounds | Even sample counts, so no extra batch is allowed. **Not checked:** that a hub's site uploads less, since its slices and its sum look alike |
| `only_the_site_with_batch_bits_8…` | `aggregation/eight-bit-site` | 0.26 models with 8 bits, exactly 1 with 32 | Two slow sites, so that neither has a hub. **Not checked:** quantized slices for a hub in the same site; `tests/cluster/test_tensor_arithmetic.py` checks their purpose, tied tensors |
| `slow_site_contributes…` | `slow-links/slow-site-stated-rate-*` (5) | Gaps of 17 s, or 98.9 s while learning; every fast update fresh; 80% to 100% of the link's batches | No longer requires that every slow update is late |

## `test_failover.py`, `test_scenarios.py`, `test_regressions.py`
| test | row | limits | difference |
| --- | --- | --- | --- |
| `killed_hubs_are_replaced…` | `failover/killed-hubs-are-replaced` | 6.5 s | Reads `status.hubs` |
| `peer_that_a_firewall_keeps…` | `failover/firewall-before-coordinator` | All 16 name the coordinator for 8 s; no hub is replaced in that round | Lacks the shortened timeout and an injected second suspicion, so the test stays |
| `coordinator_keeps_its_ballot…` | `failover/every-disk-hangs-before-promises` | All 16 name it for 19.5 s | The coordinator instead of its ballot, so the test stays. The disks hang at the commit's first report |
| `round_with_a_short_collect_timeout…` | `failover/short-timeout-*` (3) | 30 s; not empty; no failed hub in the record | The hubs fail as the last batch is sent, just before the close |
| `losing_all_hubs_delays…` | `failover/all-hubs-*-period-300` (3) | Round 2 by 330 s, with every survivor | The run without a fault committed after 300 s, so this is stricter. The hubs failed 200 s before the round opened, so the new rows `-period-0` fail them in an open round: 30 s, or 10 s if killed |
| `default_period_has_no_gap…` | `failover/three-coordinators-per-round` | 600 s | |
| `two_sides_commit_through_one_bridge_peer` | `failover/bridge-between-sides-of-2`, `-10` | Every peer in the last 3 of 6 rounds | |
| `minority_commits_nothing…` | `failover/minority-commits-nothing` | Isolated in round 2; included after the heal | |
| `bare_majority_commits…` | `failover/bare-majority-after-all-*` (2) | No commit for 100 s, then round 5 | |
| `no_slow_peer_becomes_a_hub…` | `failover/no-slow-successor` | No slow hub in any record | |
| `slow_peer_that_elects_itself…` | `failover/no-slow-first-coordinator` | A fast first coordinator | The sites are cut off for 5 s, instead of a patched election |
| `relay_whose_own_update_went_to_a_remote_holder…` | `aggregation/second-copy-in-other-site-p0` to `-p2` | Acknowledged in 38 s; commit 6.5 s after the last update | Each peer of the site in turn. Counts from the submission, which precedes the acknowledgement |
| `relay_detours_although…` | `aggregation/relay-cut-from-large-site` | 11 fresh updates; the audit | No injected request to each hub |
| `one_late_update…` | `aggregation/late-update-does-not-repeat` | 9 fresh updates in round 13 | |

## `test_slow_roles.py`, `test_degraded_links.py`, `test_uplink_probe.py`, `test_hung_disk.py`
| test | row | limits | difference |
| --- | --- | --- | --- |
| `coordinator_and_carrier_is_bypassed…` | `slow-links/coordinator-holds-second-copies` | 60 s | Until every acknowledged update of the others is in a record |
| `coordinator_that_has_abandoned_its_model…` | `slow-links/slow-coordinator-is-not-elected-again` | Round 13 in 120 s; no hub in rounds 6 to 13; back in 200 s | Its other reason to withdraw is no longer patched out |
| `failover_does_not_renew_the_wait…` | `slow-links/failover-with-unacknowledged-update` | Open for 32 s; commit 20 s after the kill | The test and the row both fail on the seeds on which the slow peer replaces the killed hub |
| `acknowledged_updates_leave_a_relay…` | `slow-links/relay-port-slow-after-acknowledgement` | 40 s | A real port of 0.2 Mbit/s and 1 s of delay, instead of two patches. The product fails that on half of the seeds |
| `failover_renews_the_wait…` | `slow-links/failover-with-silent-site` | 30 s; 10 updates | |
| `round_includes_most_updates_in_time` | `commit-gap/{hub,coordinator}-{uplink,downlink}-slow-in-*` (5) | 600 s; over half of the updates | |
| `round_commits_in_time_if_the_uplink_slows…` | `slow-links/uplink-*-in-mid-spread-*` (3) | 600 s; three sites' updates | |
| `updates_go_around_a_relay…` | `slow-links/relay-port-slow-before-acknowledgement` | Acknowledged 15 s after its first byte; the slow port needs 75 s | The site's first second copy. **Not forced:** keepalives on that connection |
| `no_update_leaves_its_relay…` | `slow-links/lan-slow-for-all` | One receiver per sender after 60 s | Bytes instead of the table of suspects |
| `sender_keeps_its_holder…` | `slow-links/sender-uplink-slow` | 60 s; the first holder gets the whole copy | |
| `sender_leaves_a_slow_holder…` | `slow-links/holder-downlink-slow`, `-after-slow-uplink` | 14 s | The low estimate comes from a round with a slow uplink, instead of being assigned. The product fails that |
| `long_push_resumes…` | `slow-links/long-upload-resumes` | 15 s; a new copy needs 25 s | A reset connection instead of an injected timeout |
| `rounds_include_the_other_peers…` | `aggregation/hung-disk-of-hub`, `-coordinator` | All others in rounds 3 and 4; an error that ends in 10 s | The error's text is not compared |
| `update_leaves_its_second_holder…` | `aggregation/hung-disk-of-second-holder` | Commit 5 s after the error, with its site-mates | The site's first holder. Training takes half as long, so that on any seed it ends before the error |

## `test_commit_gap.py`
Each row also requires round 3 within 600 s and not empty.

| test | row under `commit-gap/` | limits | difference |
| --- | --- | --- | --- |
| `…disk_of_its_coordinator_hangs…` | `coordinator-disk-hangs` | 8 updates | |
| `…coordinators_lose_power…` | `coordinator-loses-power-1-times` to `-4-times` | 14, 8, 1 and 1 updates; every survivor by round 4 | A successor fails when the model is first stored, which is after its close |
| `round_includes_every_survivor…` | `all-hubs-lose-power` | 12 updates | |
| `only_a_large_model_shortens…` | `close-time-with-4-mb`, `-80-mb` | 478 to 481 s, and 400 to 413 s | |
| `…every_uplink_falls_to_10_mbit` | `all-uplinks-slow-in-upload`, `-sum` | 7 updates | |
| `…coordinator_of_a_small_model…` | `coordinator-slow-with-4-mb`, `-20-mb` | | |
| `…after_a_fast_start` | `coordinator-slow-after-fast-start` | 530 s | |
| `…most_of_a_bare_quorum` | `bare-quorum-of-slow-sites` | Closes in 400 s; p1 to p3 | |
| `shortened_wait_does_not_expire…` | `early-close-expires-no-update` | 8 updates | |
| `late_failover_leaves…` | `successor-receives-from-12-sites` | 11 updates | |
| `coordinator_does_not_resign…` | `slow-links/unstated-10-mbit-links` | 600 s; 12 updates; no replaced hub | Statuses instead of the log |

## `test_catch_up.py`, `test_lagging_peer.py`, and the files with one or two tests
D is the time of one download at the link's rate.

| test | row under `catch-up/` | limits | difference |
| --- | --- | --- | --- |
| `…neighbours_are_all_slow…` | `all-neighbours-slow` | 1.3 D | A firewall chooses the neighbours for 1 s, which counts |
| `…after_an_outage_made_it_time_out` | `only-fast-source-timed-out` | 1.5 D | The peer dials its own links |
| `…fast_neighbour_is_busy…` | `fast-neighbour-congested` | 1.3 D | An uplink of 0.5 Mbit/s instead of patched "busy" replies. The product fails that |
| `…became_outdated_during_an_outage` | `outdated-download-heartbeat-2`, `-5` | 1.3 D | Cut after 5% of a model was sent |
| `…importer_that_is_off` | `rest-of-site-is-off` | 1.6 D | |
| `request_to_a_retired_neighbour…` | `sources-cut-after-outage` | 1.5 D | A real outage of 30 s instead of an assigned timeout. **Not forced:** the retirement of the links |
| `peer_with_the_only_path…` | `only-path-alone`, `-with-its-site` | Link in 20 s; 1.4 D | Peer 30, which the test computed |
| `…withdrawn_from_the_election` | `only-fast-source-was-slow` | 1.5 D | Its uplink is slow for a round, instead of a patch |
| `downloads_finish_although…` | `lagging-peer-finishes-downloads` | 40 s, three times | |
| `all_links_but_one_are_throttled…` | `lagging-peer-control-traffic` | 2,500 B/s; active; current within 2 s after the repair | Bytes instead of heartbeats per link. Ten seeds had 2,041 to 2,380 B/s |
| `other_peers_archive_the_skipped_rounds…` | `lagging-peer-archive` | Under 12 recent models; 120 s | Files instead of the store's index |
| `test_lost_source.py` | `source-cut-in-mid-request` | 13 s | Does not force an extra timeout of 56 s, so the test stays |
| `test_stale_download.py` | `partial-model-deleted-everywhere` | 60 s; the audit | Cut after half a model was sent |
| `test_site_restart.py` | `site-of-96-restarts` | 30 s | The root and the relays follow from the traffic |
| `test_fast_rounds.py` | `rounds-of-half-a-second`, `chunk-outlasts-rounds-*` (3) | 5 s; 60 s | |
| `test_black_holes.py`: `updates_of_connected_peers…` | `black-holes/*` (45) | No lost update; 12 rounds in 120 s; no faulty hub | The exemption starts 0.1 s before the hubs' last exchange for that model, which is after the close, so it is narrower |
| `test_black_holes.py`: `probes_do_not_keep…` | `black-holes/repair-at-*` (2) | All active after 120 s | |

The tests of the archive, of fences and of random seeds in those files stay as they were. The two of the repair's bandwidth moved to `test_repair_bandwidth.py`.

## Tests that stay, without the internals
| test | before | now |
| --- | --- | --- |
| Wrong sums and reads at a relay, in `test_faulty_machines.py` and `test_faulty_updates.py` | The root of the site tree | The peer with the most senders in a run without the fault. It was the same peer for all six fleets and seeds |
| `test_no_copy_of_an_update_leaves_its_site…` | Message kinds on the WAN | The disks that ever synced each update |
| The two late downloads in `test_restart.py` and `test_lagging_state_file.py` | A patched request method | A slow port. Both now assert that the peer knows the commit and lacks its model |

# Tests that changed with the round state machine

The voters' checksum of a model, objections, `Flag.STAGED`, the measured uplink rate and the weighted shards no longer exist.

| test | reason | replacement |
| --- | --- | --- |
| `test_checksum`: correct models pass, `test_negative_residues` | No voter checks a model against a tolerance. Every peer rebuilds it | For the same inputs, a second `Layout` with differently aligned buffers must report the same result. The residues must still be cleared |
| `test_wrong_model_is_found_in_every_dtype`, `test_wrong_sha256_and_wrong_header_are_found` | The same | Each error, now with the header, must change the reported result, and a wrong delta must fail in every chunk. `test_round` requires a quorum for one result. `test_wrong_arithmetic` covers a wrong SHA-256 |
| `test_wrong_sum_is_found_in_the_shard_of_its_hub_only`, `test_shards_consist_of_whole_ranges` | The unit of a checksum is the chunk | The same errors must be found, and only in chunks of that shard. `test_no_cell_spans_two_shards` |
| `test_slices_follow_the_downlinks_of_the_hubs` | Shards are equal | None for the weights. Shards differ by less than one chunk, and `test_round` requires a backup for a slow hub |
| `test_pacer`: the two tests and four assertions on `saturated_bytes_per_second` | The pacer no longer decides that an uplink is slow | The window must match the link rate. `test_progress` covers the rule that now finds a slow worker |
| `test_importers_form_a_tree_below_the_first_hub…` | Each hub is a root | Every importer must reach a hub in 3 steps, and each hub has children |
| `plant_vote_before_model_is_stored` | A quorum has the model before the proposal, so the voters' bug alone has no effect | It is planted with an early proposal, while a majority stores models 2 s late. The early proposal alone must violate nothing |
| `plant_delta_applied_twice`, `plant_unchecked_sums`, `test_bug_in_another_checkout_is_caught` | There is no voters' check to disable | The same bugs and checkers |
| `test_change_that_every_round_leaves_out_postpones_no_later_round` | `Staging.has_live_quorum` now also decides whether a change is accepted | The quorum is lost at the proposal, as the test describes. The assertions are the same |
| `test_authorship` | The coordinator refuses a batch without a checksum before it verifies signatures | The forged batches have a valid checksum and placement, and must be refused for their signatures |
| `test_wrong_arithmetic`: the three faults of a coordinator | A wrong model is outvoted, so its peer stays a hub for that round | The same model, updates and blame. The peer must be no hub of the next round |
| `test_two_peers_whose_hash_fails_in_the_same_round…` | `find_model_error` is gone | The transient fault ends after the first `rebuild_model`. The assertion is the same |
| `test_round_waits_for_the_second_upload_of_a_slow_site…` | The round now also waits for the third upload, if P5 allows it | With the same link, all 12 updates must be included and the absurd one clipped. A slower link keeps the old assertions on its expiry, on the same 3 seeds |
| `test_parent_that_changes_in_the_memory_of_the_coordinator…` | An idle peer releases its cached model after 25 s, so the damaged copy was never read | Training takes 8 s instead of 30 s. The assertions are the same |
| `test_round_waits_past_its_timeout_while_that_costs_less…` | The wait now ends after one upload and one dissemination, which is before the cost of one arrived update is reached | The same formula, with 2 and 6 arrived updates instead of 1 and 6, and a collect timeout of 2 s. The next test covers the bound |
| `test_pending_updates_that_never_arrive…` | The wait until P5's limit was the stall that the promise check found | The round must close at its collect timeout, which implies the old assertion |
| `test_hub_gets_a_backup_in_collect…`, `test_each_flag_has_its_own_bitmap` | `Flag.UPLOADING` is new | The same assertions, with that flag |
| `test_wrong_model_is_found_in_every_dtype` | A peer now checks a sample of its model | An unchanged or twice changed floating-point model must raise an error. The other cases are the same |
| `plant_delta_applied_twice`, `test_bug_in_another_checkout_is_caught`, again | That sample stops the planted bug before it commits, so the checkers under test never see it | The sample is disabled with the planting. The assertions are the same |

# Tests that changed with the hub election

Both changes were weaker than necessary, and were not recorded here until an independent review found them.

| test | reason | first change | now |
| --- | --- | --- | --- |
| `test_seed_has_no_violation` | Seed 34 lost its stores and acknowledged no update | Any run with lost stores could include no update. That also exempted seeds 7 and 27, which included 114 and 67 | Only a run with lost stores and no acknowledged update is exempt |
| `test_large_minority_probes_each_member_once_per_site_and_scan` | `DialBackProbe` probes ports too, also in a healthy fleet | It was disabled, so nothing bounded its probes | It runs. Each probe is attributed to its caller. The scan's counts are exact as before, and the dial-backs to one peer are at least 30 heartbeats apart |

# Tests that were restored after the independent review

The five scripted tests are those of 96e1e8d with today's names, and with their seeds, faults and limits. Their rows of the table stay too.

| test | what had been dropped | now |
| --- | --- | --- |
| `test_round_waits_for_the_second_upload_of_a_slow_site…` | The expiry was checked on 1 seed instead of 3 | Both link rates run on the 3 seeds |
| `test_overlapping_batches.py` (2) | The rows pass without any overlap | The coordinator must refuse an overlapping key, and both copies of a paused relay's updates must be offered |
| `test_failover.py` (2) | Rule S5's one suspicion per ballot, and the ballot while every disk hangs | A second suspicion must shorten no timeout, and every peer must follow the same ballot |
| `test_lost_source.py` | Without the timeout of 56 s, the row need not depend on `Download.abandon_source` | All 3 seeds fail if that method does nothing |

# Tests that changed after 5ce3872

Each changed line up to 94aa5b1 was read apart from the change that caused it. Changes that only follow a new signature or add cases are not listed.

## Weaker than necessary, and tightened

| check | what had been dropped | now |
| --- | --- | --- |
| The P2 checker | One injected `ENOSPC`, even from a read, let a peer act on every later uncommitted prune | Only from an fsync, and only on prunes that were signed by then. A planted bug that the relaxed checker missed now fails. Seed 710001150 still passes at f7165bb |
| `test_early_close_waits_for_an_expiring_update_while_it_uploads` | An added report of the holders hid whether the upload alone keeps the plan open | Runs with and without it |
| `test_round_waits_for_an_expiring_update_that_fresh_ones_overtake` | The announcement alone had to last only 1 failure timeout | 1 s less than 3. The whole collect timeout, as before, would require the wait that was fixed |

## As strict

| check | change | why it holds |
| --- | --- | --- |
| `RoundScript.respond` | Repeats the expiring updates in each response | So does `Voter._build_response`. Four unchanged cases need that. No round unit test covered the drop by a new plan, so `test_new_plan_waits_only_for_a_recently_reported_expiring_update` is new |
| `test_last_round_ends_its_wait…` | Ends the report explicitly | The same limit, and no longer expected to fail |
| `test_survivor_adopts_a_recovery_although…` | Patches the new refusal out | The same assertions. Unpatched, the next test requires the refusal and the remedy. The refusal is a cost of the fix |
| `test_interrupted_replacement_leaves_a_matching_key…` | 7 + 4 fsyncs instead of 5 + 5 | Still an exact list with one switch, and the keyring opens after each interruption |
| `test_two_late_failovers_at_most_defer_updates` | Removed | Its row has left `known_failures.py`, so the same seed must meet every limit |
| `plant_pruning_before_confirmation` | Also disables the check of the holders | Otherwise no deletion reaches the checker under test. The expected violation is the same |
| `test_recovery_continues_from_the_model_of_a_pruned_round` | Waits until the prune is stored | That is its asserted precondition |
| `test_awaited_import`, `test_recovery_refuses_a_survivor_of_another_migrated_branch`, `test_stored_fleets` | Shared set-up and more cases | The old cases keep their limits |

## Newly expected to fail

| case | at 5ce3872 | later | regression |
| --- | --- | --- | --- |
| `sweep-50-percent`, `sweep-70-percent`, seed 7 (at least 0.8) | 0.719, 0.791 | 0.779, 0.791 | No |
| `coordinator-at-128-kbit-in-20-s-rounds`, seeds 1 and 7 (60 s) | 72.7 s, 72.7 s | 72.7 s, 72.6 s | No |
| `relay-port-slow-after-acknowledgement`, seeds 1 and 2 (40 s) | 49.7 s, 43.2 s | passes, 42.8 s | No |
| `outdated-download-heartbeat-5`, seed 2 (46.2 s) | 50.6 s | 50.4 s | No |
| `slow-site-stated-rate-true`, seed 3 (17 s) | passes | 17.01 s | **Yes**, [on this seed](votes-through-a-slow-site.md). Of seeds 0 to 5, one failed before and two fail now |
| `test_restarted_coordinator_without_a_known_plan…` (at least 400 s) | passes | 270 s | **Yes.** A restarted coordinator now applies the latest close |
| Those in `test_slow_hubs`, `test_slow_site`, `test_abandoned_deltas`, `test_second_founding` and `test_extreme_tensors` | fail | | No |
| `test_site_with_a_saturated_uplink…` | not run | | Unknown |
