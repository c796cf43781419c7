# Review of the checks that changed after 782c75e

A fault test may not be relaxed to pass. Every modified or deleted line in `tests/`, `simulator/`, `testbed/`, `promise_check/` and `spec/`, from 782c75e
to 1f8a5ab, was therefore read apart from the change that caused it. The verdicts are model-labelled, and the figures are measured. Changes that only follow
a new name or signature are not listed. No change was found to hide a wrong model, a fork, or a lost round or update.

## Seeds that passed at 782c75e and are now expected to fail

The suite of 782c75e ran none of these seeds. Any change of timing moves a failure to other seeds, so each row ran on a range of seeds at both commits.

| row | marked seeds | failed at 782c75e | failed later | verdict |
| --- | --- | --- | --- | --- |
| `coordinator-loses-power-2-times` | 1 | 3 of 24 | 11 of 24 | **Regression.** A round after two failovers more often defers most of its updates. Of seeds 0 to 15, 2 fail at 782c75e, 1 just before 7af50fa, 3 at 1e6d77c and 8 at its child 22acd47 |
| `only-fast-source-was-slow` | 1, 5 | 5 of 16 | 5 of 16 | The same rate, on other seeds. The miss of P5 was [fixed later](slow-round-without-a-failover.md) |
| `no-survivor-is-isolated`, with the random disk delay | All | 6 of 40 | 2 of 40 | No regression. The row of 782c75e, with a constant delay, must still pass. Seeds 0 to 7 pass, so 22 and 24 were added to show the bug |

## Weaker than necessary, and restored

| check | what had been dropped | now |
| --- | --- | --- |
| `promise_check/limits.py` | Every fleet of over 10 peers could have the widest limit, up to 225 and 10,000 medians, also an even one | The bound follows the spread, by the manual's formula. `outliers` and `odd_training` pass |
| `simulator/checkers/update_limits.py` | The same for counts, and removed peers widened it too | The same, whenever the coordinator's table of counts is certain. `test_limit_bounds.py` tests both bounds |
| `test_deleted_model_of_a_vote_fences_no_peer…` | The P4 checker, for all peers | It runs. Only the peer that cannot write its state file has no deadline |
| `test_restored_peer_is_fenced` | All four restores started after their neighbours | Three start with them again. They also passed when started 5 s before them |
| `plant_trust_in_unused_bundles` | It also disabled `_check_forgotten_promise` | That runs, and 4 of 14 seeds expose the bug |
| `test_restarted_peers_with_a_wrong_hash_and_no_model…` | Its failing read took time, which hid a loop that never yielded | The read fails at once again, so the test covers the fix of that loop |
| `KNOWN_FAILURES` | No mark was strict | Strict for `fast-neighbour-congested`, which failed on 5 of 5 seeds. Each other row passed on some seeds |

## Following intended behaviour, and as strict as that allows

| check | change | why it holds |
| --- | --- | --- |
| `test_restored_peer_is_fenced[original_moved_back]` | The neighbours start first | The test was wrong under load: only they know of the copy, and a peer that reaches none reports its round as `isolated`. It may still report no round once they answer |
| `plant_trust_in_unused_bundles`, `plant_unchecked_sums` | They also disable `_is_sufficient`, and the second computation of a sum | With either left on, none of 60 seeds reaches the checker under test |
| `test_planted_bugs`, `test_bug_in_another_checkout_is_caught` | Doubled coefficients replace a delta that is applied twice | No defence is disabled any more. A new test requires that the old bug commits no update |
| `holder-downlink-slow-after-slow-uplink` | Fixed training times, and no mark | The test was wrong: on seeds 2 and 3 its 14 s began 16.6 and 8.4 s before the update was submitted. The fault and the limit are the same, and 8 of 8 seeds pass |
| `test_removal_checks`, `test_removal_safety`, `test_members`, `test_membership`, the promise check's site removals | More removals need `--accept-update-loss`, and a refusal names only the silent boxes | The first two files require the refusal and its exact names. A removal without the option is still tested, a staleness window later |
| `test_dead_box_of_a_large_fleet_has_a_small_share…` | Deleted | It bounded an inference that [lost a round](removal-missed-distant-copies.md). Nothing bounds the cost of that removal now |
| `test_two_wiped_peers_do_not_acknowledge…` | Another message | A new test keeps the old one, for peers that have joined |
| `Host.track_repair` | A host is not intact while a destroyed store may supersede it | [That fence is required](late-incarnation.md). The host can stay exempt for the rest of its run, but only after a fault between the draw and the activation of an incarnation |
| `test_lagging_state_file` (2), `test_restart` | They wait for the held round | A peer reports only what its state file names. The assertions are unchanged |
| `test_bare_quorum_commits…`, `test_working_space_units` | A refused vector replaces `storage_error`, and inodes have a count of their own | The round must still include every update |
| `test_full_disk_acknowledges_nothing_and_recovers` | It waits for `storage_error` | Only the failed write of the state file sets it. The refusal must now name the cause |
| `test_clone_beside_the_original…` | The quorum is paused until the original has answered | A later answer is a documented limit, with a test that is expected to fail |
| `test_round` (2) | A response before the timeout, and a measured intake rate | A hub is replaced only on evidence. The assertions are unchanged |
| `test_forks` | Clients download the model after a rejoin | A delta for an abandoned round is refused until then |
| `test_moved_minority_and_an_unused_peer_do_not_claim…` | The other founders are off | With them every peer answers, which `spec/moves.pml` allows, and a new test requires |
| `test_checks`: the peak in an empty round | Inverted | It required [the bug](peak-in-empty-rounds.md) |
| `test_checksummed_files`, `test_statistics` (2), `test_runner`, `test_credentials`, `test_tls` | Other expected results, or a patched constant | Each is still exact |
| `test_client`, `test_provisioning` | A shorter collect timeout and heartbeat interval | The old values are refused now. Both stay on the same side of the tested limit |
| `spec/founding.pml` | A restore discards a history that no store knows of | Only for the newly modelled move of an unregistered store. A copy of a registered one is always informed |

## Stricter

| check | change |
| --- | --- |
| The removal checker | Each leaving holder must be named in that removal, and a copy that was lost before the signature is no excuse |
| The P4 checker | Four rows had disabled it. Only their slow peers have another timeout now |
| `dissemination_outages` | 16 Mbit/s again, at which it [fails](weakened-scenarios.md) |
| `test_limits`, `test_checksum` | No ordinary update may be limited, and every wrong model must raise |
| `Workload.verify_history` | It also waits for the updates that it submits itself |
| `test_stored_fleets`, `test_founding_model` | More fixtures, configurations and mutations |

## From cbae42c to e82a4ed

The modified and deleted lines of that range were read in the same way, and so were several commits that changed a test which is new in it.
No change was found to hide a wrong model, a fork, or a lost round or update. One hid an unclipped update.

| check | change | verdict |
| --- | --- | --- |
| `test_oversized_update_with_a_large_uncapped_count_is_clipped` | ff2b628 replaced its fleet of 4 by one of 6 | **Weakened.** The fleet of 4 fails. Its norms are nearly a multiple of those that `test_one_small_norm…[2]` requires to pass unclipped. It is back as a strict expected failure, with a known issue |
| `coordinator-loses-power-2-times` | A known failure on every seed, instead of seed 1 | **Weakened, and partly restored.** Of seeds 0 to 15 only 0 fails, with 4 updates for a limit of 8. It had to pass before, and stays marked. Seeds 1 and 9 must pass now, and seed 0 may no longer have an empty round |
| `only-fast-source-timed-out` | 0579f96 dropped seeds 2, 4, 12 and 16, which had failed | **Restored** without a mark. All four pass |
| `plant_trust_in_unused_bundles` | It also replaced all of `_is_registered` | **Narrowed.** Only the comparison of claim ids is disabled, and both faults still expose the bug |
| `test_lost_peer_that_was_enrolled…` | 14fef8a removed every start callback, including the trainers and the round monitor | **Narrowed** to the operator's, which assumes one roster history. It passes |
| `test_peer_whose_record_an_older_release_has_pruned…` | New, and requires a wait | Right after a fork. Without one the same wait misses P4, which now has an expected failure and a known issue |
| `Fleet.settings` | The heartbeat interval is clamped, as in a peer | Holds. It changes only intervals outside 0.1 to 12.5 s, and does not follow a peer's raised interval |
| `test_round_waits_past_its_timeout…` | It expects at least one dissemination | Holds. That is [the new rule](updates-a-round-behind.md), with the same tolerance on both sides |
| `test_round_waits_for_the_second_upload…[0.125]` | All 12 updates must be included. One had to expire | Stricter |
| `test_liveness` | 10 flags instead of 8 | Still exact |
| ca7048b | `recover` waits longer | It changes the product, and no check |
| `KNOWN_FAILURES` | No mark is strict | Holds. The only strict row is fixed, and must pass |

## From d989f50 to 992364f

The modified and deleted lines of that range were read in the same way. No change was found to hide a wrong model, a fork or a lost round.

| check | change | verdict |
| --- | --- | --- |
| `capacity/sweep-70-percent` | 992364f made it a known failure. Its seed fell from 0.835 to 0.791, for a limit of 0.8 | **Weakened, and restored** with the same seed and limit, by [a fix](needless-second-upload.md). Of seeds 0 to 11, 3 failed at d989f50 |
| `test_restarted_coordinator_without_a_known_plan…` | It passed with an unknown commit time. Its scripted peers now report that time | **Easier set-up.** The old state, a known opening without a known commit, no longer exists. A new test has the same limit with neither, and passes |
| `test_restarted_coordinator_keeps_the_wait…` | No longer expected to fail, with the same reports | **Narrowed.** A new test has the same limit without them, and passes |
| `test_restarted_coordinator_closes_as_early…` | Likewise | **Narrowed.** If no peer knows the time, the round closes late. That is [open](restarted-coordinator-missed-the-close.md), with an expected failure and a known issue |
| `test_successor_waits_for_an_update_that_was_awaited…` | No longer expected to fail. The failover now follows the heartbeat that releases the 202 | **Narrowed.** An update that had its 202 earlier is still forgotten. That is [open](expiry-wait-across-failovers.md), with an expected failure and a known issue |
| `test_alerts.py` | An isolated peer also has `hubfleet_has_quorum` 0 | Holds. A real one reports that, and the expected alerts are the same |
| `test_recovery_with_new_peers.py`, `test_abandoned_deltas.py`, `test_removal_restarts.py`, `test_absent_holders.py` | Shared set-up, fewer marks and more cases | The old cases keep their steps and assertions |
| `test_peer_catches_up_in_time_while…` | 48 s instead of 60 s | Stricter |

## From 992364f to 3a4d922

The modified and deleted lines of that range were read in the same way. No check was found to be weakened, and no passing case got a mark.

| check | change | verdict |
| --- | --- | --- |
| The staleness window in the checkers of the simulator and the promise check, and in `test_last_round_of_an_update_is_where…` | It is one round longer at a change | Holds. That is the new rule, and only at those rounds. The checkers derive it from the operator's commands, and now reject the earlier expiry |
| Two tests of records that an older release has deleted | Their prune has `extends_window=False` | Holds. It stands for a prune of that release |
| `test_returning_majority_does_not_adopt…`, `test_owner_does_not_acknowledge_with_a_hand_over_copy…`, `test_open_scenarios.py` | Shared set-up | The same steps, seeds and assertions |
| `test_majority_that_cannot_store_a_model_is_no_quorum`, `sweep-70-percent` on seed 7 | No longer expected to fail | Stricter, with the same set-up |
| `test_committed_change_reports_the_directories…` | The sync is no longer mocked | Stricter |

## Checks that changed with their mechanisms after 0.3.0

A model that wrote none of these changes compared each with the check that it replaced. The verdicts are from reading, unless a run is named.

| change | verdict |
| --- | --- |
| `copy_fixture` writes the state file's identity and drops `is_moved` | Sound, with one gap |
| Two tests of `max_update_norm` measure only the parameters | As strict, for a narrower bound |
| `test_values_do_not_affect_the_kinds` was deleted | Justified; one exact assertion became a subset |
| The testbed uses the promise check's checkers (b9874e0) | At least as strict |

### `copy_fixture`

Git cannot hold an inode, so the old fixtures were exported with `prepare-move`, which wrote `identity` and `is_moved`. A prepared store is now a copy, and
is fenced. The helper undoes those two fields and keeps the version byte, the ledger, the votes and the registry, so the old decoders still run. The
unchanged bytes are tested too: `test_moved_fleets.py` opens them as a minority, a majority and a whole fleet of copies.

**Gap.** The present code computes the identity that it later compares. If `get_identity` changed its format, every upgrade in place would be
fenced, and these tests would pass. Only an upgrade of a directory that the old release has run shows that. `_read_identity` has not changed since 0.3.0.

### `max_update_norm`

The product's bound changed (8a8c8d0), and the tests follow it: the tolerance of 1e-12, the seeds and the check of the whole round are the same. The
renamed test fails if statistics count again, and if counters do. Its limit of 1e-307 follows from the new inputs: 5 / 1.7e308 is 2.9e-308.

**Cost.** No fixed bound applies to a statistic, so a faulty box can move a running variance as far as the adaptive limits allow. The training guide and
the guarantees say so.

### `test_values_do_not_affect_the_kinds`

It asserted the rule that f506c8f reversed, because that rule let a variance become negative in models that release 0.3.0 handled. Its replacements
test both directions: what may be a variance is a statistic, and what cannot be one is a parameter.

**Weaker.** The Keras test compared the exact list of statistics, and its successor only requires the mean and the variance. The rule does now take a scale
of ones for a statistic, so that parameter misses stale updates unless the model declares its kinds.

### The testbed's checkers

Each of the 17 test functions of `test_checker.py` is in `test_verdict.py`. Two excuses became narrower: a destroyed update that still has a holder
fails, and an expiry needs the loss of the owner's copy. The converter excuses nothing new.

The three checks of weights assumed that no update is clipped, so they failed every run in which `max_update_norm` applied. The API load and the seeded trainer now
compute each norm themselves, and both passed on 5 real processes with every update clipped. A probe on separate machines has no norm, so that check trusts the
record's clip factors if the setting is on.

### Planted bugs that had stopped running

`test_random_faults.py` imported a deleted class. Its 13 other cases still catch their bugs, with the same seeds and patterns. The bug in the deleted class
is now a removal that ignores a silent box's updates. Seed 3 catches it, and passes without it.

### Expected failures that passed

The workload draws its values in the order of events, so one passing seed shows little. The figures are simulated.

| row and seed that passed | other runs | decision |
| --- | --- | --- |
| `outdated-download-heartbeat-5`, 2 | 40 of 40 seeds pass | Required, and no longer a known issue |
| `H2-fastest-sites-cut-others-slow`, 0 | 11 of 12; seed 7 needs 210 s for 8 rounds (190 s) | Stays |
| `slow-site-stated-rate-true`, 3 | 10 of 12; seeds 7 and 9 fail | Stays, since nothing fixed the path of the votes |
| `coordinator-at-128-kbit-in-20-s-rounds`, 1 | Seed 7 fails | Stays |
| `relay-port-slow-after-acknowledgement`, 1 | Seed 2 fails | Stays |
| A site of 32 on a slow link | 12 of 12, with and without stated rates. A site of 48 passes, and one of 64 fails as 32 did in 0.3.0 | Required; 64 is expected to fail. Real links were not measured again, so the known issue stays |

Seed 7 of `slow-site-stated-rate-true` has a gap of 31.4 s (17 s). It has 16.7 s on release 0.3.0, and now with equal mean sample counts, so the probable
cause is a capped count that costs a second upload.

## Changes of keys and remote copies up to e700194

A model that wrote none of these changes read them. The spec searches and the six cases of the recovery test were run.

| change | verdict |
| --- | --- |
| The promise check's excuse for a 422 after a disk loss (f5095a9) | **Weakened, and narrowed.** It covered every base round of such a peer, also before the loss. The loss must now precede the answer, and the peer must have rejoined 16 rounds after the base round. All 65 records of e700194 pass that |
| The simulator's `check_refusal` (f5095a9) | Holds, and covers a moved store. **Gap:** it reads the incarnation's round from the peer, so it would excuse a peer that records too high a round, up to the decided one |
| `keys.pml` (9e2b926, f5095a9) | Stricter: any number of power losses and wipes, larger windows, and a failing mutation for each new rule. Power losses have one round fewer, and two deletions in a window of 1 are no longer searched |
| `test_mistaken_recovery_of_a_cut_off_minority…` (4852012) | As strict. Only a precondition left the three old cases, and three new ones require it. No simulated case now guarantees a held update in a majority that commits until its suspension |
| A local copy under `--acknowledgement remote` (10119ed, d28e24a) | Sound. `has_second_copy` never counts it, so it gives no 202. On real processes a cut-off site answered only 503, and a site that is a quorum trained on |

## Changes from 5f84146 to ae56f93f

A model that wrote none of these changes read them. Those that only follow a name or a signature are not listed.

| change | verdict |
| --- | --- |
| The simulator's stable-path checker skips pinned rounds, and the checker of the controls takes over | **Weakened, and restored.** After a pin, any earlier round passed, which [hid a bug](check-of-the-controls.md). It must now be at or after the pin's end |
| `testbed/verification.py` takes the error bound from the record | **Weakened, and restored.** It had allowed a third of the change, and then any bound. An ordinary round's is now at most the documented half |
| The drain marker's lease (61a6bde3) | Sound, and only more cautious. **It had no reliable test:** with the fix undone, the 13 related tests that ran passed. A new one fails without it |
| P2: a chain of deltas counts as a copy, and expired rounds lose their models | As strict as the design allows. New: the chain's length, no removal under a vote, and 5 copies of an expired round's record. A destroyed file excuses a host's derived copies for 16 rounds, also if it was not in their chain |
| P3, the removal checker and `audit`: replacements, pauses and momentum | Hold. A replaced model must equal the operator's bytes, and the new absolute tolerance is 2^-56. `audit` trusts `is_replaced`, which the ledger ties to a signed hash |
| `_has_plausible_norm` | Holds. It follows the documented threshold, and needs at most 2 peers at or above the upper median count, so at most 4 with a count. The wider tolerance of norms applies only with a dense tensor |
| `keys.pml`, `test_key_closing.py` | Stricter: no reserve, and any number of deletions, also with power losses. The three deleted mutations were of deleted rules, and `STATE_OMITS_KEYS` fails for the new one |
| A trainer's last unsettled update may outlast the promise check | Holds. Only the update before a fit that follows the end of the load is excused, and a test has both sides |
| The promise check's `copies`, and the testbed's, take deltas by their names | Weaker by necessity, since the check has no decoder, and listed in its README. The simulator's checker reads the chain |
| Scenarios that wait for the close use the coordinator's phase | As strict. The fault still follows a hub's first payload after the close, and the limits are the same |
| `one-model-each-way` has 19 peers, and `hung-disk-of-second-holder` no longer requires an open round | Both follow documented behaviour, the flush from 20 peers on and the earlier commit. Their limits are the same |
| `test_peer_that_a_firewall_keeps_from_the_coordinator…` | Stricter: ten suspicions instead of one |
| Deleted: 8-bit batches, the uplink probe, and the intake rates | Their mechanisms are gone. Wrong coding, a change of the encoding under a pending update and the reports of a slow hub have new tests. The case of a wrong header went with the copy of the header |
| The test of tied tensors in the compact precision declares its tie | A weaker promise than that of 8-bit batches, which kept undeclared copies equal. The manual's table is corrected |
| `compact/coordinator-uplink-1.5-mbit-in-mid-spread` is expected to fail | A new scenario, and in the known issues |
| `test_upload_resumes_after_each_outage` trains for 0.5 s instead of 3 s (86ae75a9) | **The new workload hid a regression, and the old one is back as an expected failure.** With it the site had not contributed after 24 periods of 70 s, where the test allows 12. Its relay sends one update early. A plan then excludes that relay as a slow hub, so the other box uploads the same update over the same uplink, and the next round's update shares it too. Every upload makes progress. Without the reaction to the exclusion, the first update is uploaded after 8 periods instead of 12, and the test still fails |
| `test_power_cut_at_any_write…` had one seed instead of three (57e15504) | **Restored.** The other two pass |
| The marked seeds in `test_scenario_seeds.py` | Three marks and one scenario's are gone, and two are new. Their causes were not measured again |
| The simulator's `flip_bit` spares the padding of an encoded update | Stricter, since every flip now damages the update. The promise check and the testbed can still hit that padding, which makes the fault milder and no check weaker than for a destroyed copy. `damage_disk` also always damages the state file |
| The stable path skips rounds for up to 30 s (7328f31a) | Documented, and no pin waits for it. The promise check still requires each round within 10 s, which a write of over 0.5 s would now miss |
| `test_absurd_update_is_clipped_by_the_successor…`, `test_longest_valid_metric_names…`, `test_liveness.py` | The first only keeps its round open for the same fault. The others check more than before |
| `MaxLanReceiverCount` ignores shards (9ebc78d4) | Holds. Its one scenario forbids backup copies of updates, which still count |
| An origin that cannot catch up abandons its quorum read (d895b363) | Read, not run in a model. An abandoned read gives no result, as a preempted one does, and the conditions of a result are unchanged |
| `recover_mistake` records its first command (5f84146) | Holds. That allows suspensions from then on, so a new observation requires none before the contact |
| `test_upload_finishes_although_its_queue_outlasts…` at 128 kbit/s (65a9e56) | Holds. It never ran at 100 kbit/s, which is below the supported rate. The queue's 3 s still exceed the request timeout of 2.5 s, and it now requires every update |

## Changes after ae56f93f

A model that wrote none of these changes read them. The figures are simulated. Changes that only follow a name or a signature are not listed.

| change | verdict |
| --- | --- |
| `test_stable_path_is_deferred_only…` stops the load before it waits (dea01024) | **Weakened, and restored.** It no longer showed that a model is published while rounds go on. That round or a later one must again arrive within 30 s, under load |
| Behind NAT, the random operator keeps one dialable address of the first roster, and a hop needs a known address | **Narrower, by an assumption.** Nobody can dial a wiped one-box site, and it knows no address, so no protocol passes seed 1600000288. Older seeds are unchanged. The operator's rule also excluded new addresses for every dialable member without a wipe, which a new test covers |
| The planted bug that drops a rounded tensor needs 200 samples (e6d3c93e) | The checker is unchanged, and this is its limit. In 6 rounds it found the bug at 21% to 41% of the samples, and missed it at 1%. A dropped update is found at any weight, by its exact tensor |
| The slow disk of `test_stable_path.py` has a constant latency (8f4ab2c0) | As strict. With the random latency, seeds 0 to 3 write 11, 7, 9 and 9 of 12 rounds and publish the last in time. The manual allows a write after a fast one, so the limit of 10 was wrong for it |
| `chunk_count=16` in `compact/sizes-and-round-time` (bd377273) | The same limits and the original workload. The simulator had charged the headers of 123 chunks 30 times. It no longer exercises the product's own chunk size |
| The wait in `test_full_archive.py` (15f3f43a) | Holds. A quarantined peer's update may be deferred, and every acknowledged update must still commit. No test on real processes now submits during that quarantine and then requires the inclusion |
| The window of `test_search.py` (e1b06b68) | As strict. It starts one heartbeat into the scan instead of 1 s, and still requires the exact set of probes |
| Waits for an enrolment (2143ebcc, a4cbf9b4), for a restart in `controls_recovery`, and against an empty round in `test_model_set.py` | Preconditions only. The assertions are the same |
| A link's payload share is measured after the drain (b447d4b2) | As strict. Both counts now cover the same bytes, and the limits are the same |
| `test_last_percent_gets_a_quarter…` expects 5 s instead of 3 s for 5% (5d57f6a0) | It follows the close rule, which returned to that of 466b6c6f. The case of 1% is the same |
| `test_diagnosis.py`, `test_dashboard.py`, `test_alerts.py` | As strict, or stricter. Without the truncation to 5 names, an absent name means more. A metric family without samples counts as documented, but each alert still needs a sample |
| The mock in `test_update_listing.py` | As strict. It answers one new call, which no assertion reads |
| The cases of open and public files in `test_local_disk.py`, and the simulator's excuses for spare files | Their mechanism is gone. The state file, the only other caller, needs only hard links |
| A simulated box without the committed release is not healthy, and two sites behind NAT have no path | Both follow the documented conditions, and apply only to the new runs |
| The simulator's `get_version` covers a file's content | **Milder than a real disk,** where a flipped bit changes no `st_ctime`. Such damage in the 30 s before a vote has the effect of damage just after it, which the runs inject |
| `test_neighbours_of_a_slow_importer…` is expected to fail (4391ecfc) | **Weakened, and partly restored.** Seed 2 passed and was required until 43f8ae64. With that commit only seed 11 passes, and without it only seed 2, so it has moved the bug. Seed 11 is now required |
| `upgrade_faults` removes a box without a trainer instead of a hub (f0e9b40b) | **Narrower.** The check `trainers` takes the refused last result of a removed box for a lost one. That scenario no longer removes a hub on purpose, or a training box |
| `upgrade_controls` counts a switch as a restart of every peer | Holds. The manual lets an exact fleet lose its momentum then |
| `coordinator-loses-power-2-times` is expected to fail on seed 9 (009d1ad2) | **Weakened, and not restored.** That seed passed and was required. A change of timing moved the fault, and 2 updates instead of 8 are now in the round. It is a known issue |
| The promise check's quartile of over 131,071 values (c2458851) | Looser, by under 2% instead of 0.1%, and justified. From that size the peers sample at least 43,690 values, so the old limit was below their sampling error. Smaller models keep it |
| The planted expiry reports its update to the checker (79308f67) | As strict. The checker had not known that update, and the case without the bug remains |
| The tests of the manual read the new chapters (481b8d39) | The same assertions, and links are checked in four more directories |
| Seven marks of expected failures are gone | Stricter |

The running sums, the addition in place, the merged heartbeat responses and `upgrade/` were read for a lost, doubled or miscounted item, and none was found. Each running sum still
meets the checksum of its terms. A merged response can drop a promise or a vote but add none, and its `latest_vote` is the highest of a superset of the promisers.

`test_retention_keeps_pins_multiples_and_all_records` expected 11 updates in round 7, and failed once when the first rounds closed at their timeout; all 154 updates were committed.
It now requires each of them exactly once in the kept records, which a separate review found stricter. As that review proposed, it also pins no multiple of `keep_every`.

## Changes after c853500a

The modified and deleted lines up to d17a463c were read in the same way. No change was found to hide a wrong model, a fork, or a lost round or update.
No passing case got a mark. The verdicts are from reading, unless a run is named.

| check | change | verdict |
| --- | --- | --- |
| `test_defect_is_found` (b37c4ec5) | One of 12 seeds must expose each planted defect, instead of one of 4 | **Weakened:** seeds were added so that it passes. The reason is true. At 5abea76a, 5 of the first 10 seeds expose the first defect, one of them among the old 4, and 6 of 7 expose the second. A scripted recovery of a minority under the same checker exposes both on 6 of 6 seeds, and has replaced the search |
| `stable_model_delay` in the promise check (e26a34c1) | 40 s instead of 10 s after delayed fsyncs | **Weakened, and restored** by 0d65e8a5, which changes the product. The checker is that of c853500a again |
| `sum_outages*` (ef8a2148) | An inclusion limit of 90 s instead of 60 s, while the scenarios were new | Holds. They hang disks, for which 90 s was already the stated limit. It also covers their kills, pauses and partitions, which other scenarios hold to 60 s |
| `test_slow_disk_skips_rounds…` (0d65e8a5) | The small model must now publish every round, and a model of 1.6 MB must skip | Follows the new rule, and is stricter: it requires the interval to within 2% |
| `test_recovered_fleet_keeps_its_expiry_window_and_halt` (f2a49931) | The owner of the stored update submits a round later | The test was wrong, since a round waits for one update per peer. Each update still has an exact round. It no longer has two updates of one peer in one round |
| `test_update_that_is_being_rejected_as_lost…` (628eea3d) | Votes for a rejection are held for 1 s | As strict. It still asserts that the key is open when it submits |
| `test_stored_record_of_another_branch…` (67068bbf) | The power fails only once the end of a fence is durable | A precondition, limited to 1 s. A restart keeps a stored fence, so the earlier set-up could leave no quorum |
| `test_reimaged_majority_does_not_found…` (4e88ddbc) | `start` runs once the intact peer hears another | A precondition for the same message. `start` is no longer tried while that peer's store opens |
| `upgrade_faults` (ca7e7ef2) | Only members count as peers with an `upgrade_error` | Holds. A removed peer gets no release. The set of members is still exact |
| The promise check's status of release 0.3.0 | A freeze is no fence | Holds. It applies only to a status without `suspension_reason` |
| A fault's catch-up time on separate machines (8ea15f7f) | An outage after the fault's end no longer resets it | It can only lower that figure, and is right: the later outage is another fault. The verdict on P4 does not read it. It has no test |
| The simulator scales the rate per gateway (1c70ff0b) | It divides it by `byte_scale`, like the roster's rates | Holds. A scaled site would otherwise have fewer gateways, and less control traffic, than a real one |
| `TERM_COUNT` in `test_running_sum.py` (d536e8c9) | 18 instead of 12 | As strict. Up to 11 terms now wait in memory. All 23 cases also pass with 12 |
| `test_scenario_that_needs_central_control…` (397847fa) | `f2-sites-1000` instead of `f3-sites-1000` | Holds. Separate machines now support the latter |
| `test_site_with_a_saturated_uplink_and_a_fast_downlink…` | The old case must pass, and a new one without stated rates is expected to fail | Stricter. The new case is a known issue |
| `spec/upgrade.pml` (d9eb1079) | A peer exits if the release of its store is missing | Holds. Only the new configuration can delete a release, and only it has two boxes instead of three |
| `succeed_coordinator`, `test_reduction.py`, `test_running_sums.py`, `plant_rounding`, and the callers of `apply_delta` | New signatures, and the inputs come from the template | The same assertions. `apply_delta` calls the same kernels |
| `test_controls.py`, `test_update_limits.py`, `test_local_disk.py`, `test_paused_fleet…`, and six marks that are gone | More assertions, or no mark | Stricter |

### The source of that range

| question | result |
| --- | --- |
| Is the proposal's patch bounded? | **It was not.** No template has a signed change, and every heartbeat on every link has the patch. See the next table. Since d17a463c such a record has no patch |
| Can a wrong vector pass the float32 projection? | With normal values, no error above 1.001 tolerances passed. With values of the weights' signs, up to 3.0 did, and with one dominant value up to 8.7, which is 1e-6 of the cell's magnitude. Every correct vector passed. 12 vectors of each kind, on 4 OpenBLAS kernels |
| Do the results depend on the processor? | The encoding, the checksum's cells and the running sum of 60 chunks had the same bits with the kernels for Nehalem, Sandy Bridge, Haswell and Skylake-X. The variances differed, and came from BLAS before too. No other architecture was tried |
| What do wrong clocks cost after a restart of every peer? | One empty round, with 3 of 5 clocks 560 s ahead. The next round had every update. Offsets of 300 s and -400 s cost nothing. Simulated, one seed |
| Does `cancel_overdue_requests` affect only the replaced candidate delta? | No. It also cancels the requests of a catch-up, and that download then never asks their sources again. In 4 simulated runs with a single source, the peer still caught up 2 to 7 s after its link recovered. Unchanged |

Simulated, 18 peers in 6 sites, one seed, with a change of every site's config. The configs of the last three rows exceed the command's limit per site, and stand for those of more sites.

| links | patch | seconds until the change is confirmed, with the patch | without it |
| --- | --- | --- | --- |
| 1 Mbit/s | 14 KB | 4.0 | 5.0 |
| 256 kbit/s | 14 KB | 12.5 | 10.0 |
| 1 Mbit/s | 66 KB | 43 | 14.5 |
| 1 Mbit/s | 191 KB | 73 | 36 |
| 256 kbit/s | About 40 KB | Not within 90 s | 24 |

## Changes after d17a463c

Each was read by a model that did not write it. None hides a wrong model, a fork, or a lost round or update.

| check | change | verdict |
| --- | --- | --- |
| `test_defect_is_found` (3b41b7be) | The scripted recovery replaces the search over seeds | Stricter. Its one run must expose each defect with the same message, and must pass without one. All three cases pass |
| `test_full_disk_acknowledges_nothing_and_recovers` (ba4e948a) | It waits up to 60 s for the end of `storage_error` | Holds. The failed run named the stable path, which the publisher retries once per heartbeat whatever the vote does. An error that only expires would last 1,200 s, and still fails |
| The simulator's check of boxes in a lower epoch (f2a7ab51) | A box is exempt if no member knows it, and NAT keeps it from dialling every member that it knows | Narrower, and right: no packet can tell it of the recovery. The exemption reads only the roster and the topology. Both planted defects are still found |
| `test_invalid_commands_change_nothing` (f2a7ab51) | One more refused command | Stricter |
| `remote_acknowledgement` (0f2437c6) | It requires the archive's repair after each wipe | Holds. [It had destroyed every disk](check-of-release-0-4.md#three-mistakes-of-the-scenarios), which P2 does not cover |
| `recover_fleet` and `fail_disks` of the promise check (0f2437c6) | A delta without its record is no held round, and a filled disk stays full | Hold. No limit changed |
| `test_vector_codec.py`, `test_diagnosis.py` (5e0b243d) | Two new cases are expected to fail | Hold. No passing case got a mark |

### The known issues against the marks

Every row named an existing test with a mark. One marked test had no row, only an assumption: that of a `.pending-*` directory of release 0.2.4. It has one now.
The 17 marked cases that need no real processes ran once with `--runxfail` at ba4e948a, and 12 failed. These 5 passed, and keep their marks, since no fix is known and one seed shows little:

- `slow-site-stated-rate-true` with seed 3, and both rows `sweep-100-percent*`.
- A site of 64 on a slow link with stated rates. Without them it fails.
- `test_slow_site_catches_up_in_time_with_the_packet_overhead_of_control_traffic`.

So no test currently shows the issue of the votes through a slow site, or that of the packet overhead. The manual no longer says that each test shows its bug.
