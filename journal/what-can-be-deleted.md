# What can be deleted from `src/`

**Problem.** `src/` grew from 37,092 lines in 0.3.0 to over 42,000. The goal is 39,000, without weakening a promise or a test, and without packing lines.

**Result.** Three passes deleted 122, 108 and 336 lines. Every larger candidate is a documented feature, is needed by a fault test, or has a measured gain.
The goal is not reachable by refactoring. [The last section](#what-could-still-go) lists the features that would have to go, and all of them together do not reach it.

At 44,434 lines, 6,544 were blank, 3,982 were docstrings, 3,696 imports, 996 `raise` statements and 346 comments.

## The first pass, by searches

| change | lines | why it could go |
| --- | --- | --- |
| Three route classes became `MemberRoutes` | 36 | They had the same state, and only forwarded |
| `select_hubs`, `check_ledger`, two parameters, three properties, `forward_update` | 29 | Unused by the product, or forwarders. `check_ledger` was a helper of one test file, and is now there |
| `PeerMonitoring` | 19 | It only constructed four objects |
| Four admin clients became `AdminClient` | 16 | The subclasses had no state. `RecoveryClient` is an alias |
| The callback `get_trainer_error` | 13 | Six constructors passed it on to read one attribute |
| A scatter-gather, a decoding of a signed change, a stored string | 5 | Each existed already |
| The atomic write of `export` | 4 | `replace_path` does it |

## A second pass, by reading

Every line of `api`, `cli`, `cluster`, `service`, `provisioning`, `training`, `audit`, `storage`, `runtime`, `overlay` and `transport` was read, and
about a third of `peer` and `distribution`. The goal was 500 lines. The result is 108.

| change | lines | why it could go |
| --- | --- | --- |
| The dictionaries of options in `cluster up`, `members add` and `members update` | 30 | They repeated the parameter names, which the structs already list |
| `CertificateRoutes`, and two wrappers in the server | 29 | One route needs no class and module |
| A second fsync function, and the launcher's task race and cgroup limit | 19 | `sync_path`, `run_until_first` and `read_cgroup_limits` do the same |
| The second way to fork a peer, with its thread | 15 | The main thread adopts the children of `fork_children`, so the calling thread may end |
| Forwarders in the trainer's executor and runner | 11 | Each had one caller, or only passed an argument on |
| `ProcessGroup.restart`, `encode_key`, a timeout, the relinking of a genesis | 4 | Used only by a test, or written twice |

**Tried, and kept: `OutputWatchdog`.** `TCP_USER_TIMEOUT` would replace its 43 lines by one socket option. On loopback, with a timeout of 3 s, it aborted a
stalled reader after 3.3 s and spared four slow ones. But it also aborted, after 4.5 s, a client that read 64 KiB once per second.

**A wrong guess.** The atomic writes and the retry loops looked like duplicates. They differ in what a promise depends on: the fixed staging name that a
restart resumes, the `Disk` interface of the simulator, or the errors that are retried. A shared function would need a parameter for each.

## A third pass, by design

This pass looked for two mechanisms with one job, mainly in `archive`, `updates`, `membership`, `recovery`, `provisioning`, `cli` and `cluster`. The goal was
2,000 lines. The result is 336.

| change | lines | why it could go |
| --- | --- | --- |
| Options are declared once, as groups (`cli/option_groups.py`) | 191 | Three commands listed and converted the settings, and 16 the options for signing |
| `SlowSite`, a second reader of the admin directory's files, the range checks of settings, a callback and a counter | 82 | The warnings hold the same facts, and the others were written twice |
| `Symbols` and `TrafficView` | 41 | They only held other objects |
| The copies of unchanged fields in a roster change's draft | 22 | The roster has them. On 16,000 random changes, of which 3,924 were refused, encodings and errors equal the old code's |

**A wrong guess.** `KindCheck` (about 50 lines) looked like code for old programs. Stored data reaches it: a member that 0.2.4 added before an upgrade.

## Disabled, and kept

Each mechanism was disabled in a copy of the source. The failing tests pass with it. Times and bytes are simulated.

| disabled | what failed | what a replacement must cover |
| --- | --- | --- |
| The read-back of a written chunk, with its checksum | `test_hub_whose_reads_fail_costs_no_more_than_a_dead_hub`, all three errors of a hub: 77.5 s, with a limit of 36.8 s | A hub that cannot read must be found during the upload, not after the close |
| The second norm, in the trainer's process | `test_nan_in_the_state_of_a_trainer_costs_one_round` | A NaN must restart the trainer, whose optimizer may keep it |
| The cross-check of a batch | `test_wrong_batch_of_a_relay_is_not_committed`, for shares and metrics: a wrong model or metric was committed | A checksum is combined with the same wrong coefficients, and covers no metric |
| Joining the site's import of a delta | `test_peer_that_awaits_a_delta_import_catches_up_in_time`, if the importer stops | Promise P4 after the loss of the importer |
| The probe for spare uplink capacity, as "never spare" | `test_hub_with_a_slow_downlink_is_replaced_before_the_close` | Senders must report a slow hub |
| The same, as "always spare" | `test_site_uploads_one_batch_across_an_outage`: 1.59 MB for a batch of 1 MB, with a limit of 1.5 MB | A sender must not take an outage of its own link for a slow holder |
| The probes that confirm a slow uplink | No test, but see below | A hub must withdraw while its slow transfer is in progress |
| `PinnedDownload` (109 lines), replaced by `History.fetch_model` | `test_pin_of_an_archived_round_takes_one_import_per_site_and_under_60_s`: 4.05 imports per site, with a limit of 1.25 | A site imports a pinned model once |
| `RepairProxy` (82) | `test_repairs_of_a_whole_site_do_not_delay_a_new_round`: P4 is violated | A site's repairs share one rate |
| The check of the replicas before a recent copy is deleted (about 60) | `test_recent_round_survives_the_destruction_of_its_replicas`: no copy is left | Symbols do not cover it, since they need `restore-round` |
| The preference for responsive replicas (about 35) | `test_slow_site_is_removed_while_a_full_archive_opens_no_round` | An update's copy must go to a peer that answers |
| Leaving an update to its departing owner (about 25) | The same test: no removal in 550 s | A removal must finish without a round |
| Leaving a slow site's updates to the round (about 20) | `test_slow_site_is_removed_with_all_its_updates_within_a_round_period`: no removal in 300 s | A removal must not wait for copies that are slower than the round |
| The pause after declined rounds (about 30) | `test_control_traffic_of_short_rounds_leaves_a_slow_site_time_to_catch_up`: 9,788, with a limit of 5,400 | A lagging site's link is left to its catch-up |
| The marks on unresponsive peers in searches (about 30) | `test_searches_for_many_rounds_wait_only_once_for_a_paused_replica`: 113 s, with a limit of 30 s | One timeout per peer, not per round |
| The pause of repairs during a round's transfers (14) | None of 34 tests, but see below | Repairs must yield to rounds |
| The search of a round's former replicas (8) | None of 29 tests | At 4,000 peers a walk of the ring may exceed the search's deadline. This was not measured |

**The confirming probes.** A lone hub's link fell to 1 Mbit/s for 105 s, on three seeds. With the probes, the longest commit gaps were 16.7, 18.2 and 11.8 s,
and the fleet reached rounds 31, 36 and 30. Without them, the gaps were 17.3, 35.9 and 15.9 s, and the rounds 23, 30 and 29. No test in `test_slow_hubs.py` or
`test_slow_site.py` detects that loss.

**The pause of repairs** looked redundant beside the site's shared rate. It was measured on 8 sites of 2 peers, with links of 2 and 6 Mbit/s and a model of 8 MB,
while 3 sites repaired continuously, on three seeds of four rounds. The mean round took 83 s without repairs, 113 s with the pause and 122 s without it. The seeds
finished 2, 0 and 4 repairs with the pause, and 6, 6 and 7 without. So even with the pause, repairs lengthen such a round by 36%.

**A wrong guess.** "Always spare" looked deletable. It passed those two files, and five rows of the slow links on eight seeds each. It changed the commit
after a dead hub or a backlog by under 5 s, since the coordinator also measures a reported hub. Only the outage test showed the need for the probe.

## Searches

A detector of repeated runs of four lines found 377 pairs. The first 100 were mostly imports, constructors and option lists. Vulture, and a search of
mypy's types for members that nothing reads, found two dead functions. A search for parameters with one value or no use found about ten, most of which
tests or tools set. Branch coverage was not measured.

## What could still go

Ranked by size. Sizes are counted from files and functions; none of these deletions was carried out. The mechanisms of the table above come in addition.

| candidate | lines | price |
| --- | --- | --- |
| Erasure-code symbols and `restore-round` | 890 | An old round is lost with its five replicas, which a destroyed minority can hold |
| `hubfleet audit` | 520 | A documented command |
| History and stores from before 0.3.0 | 209 in whole functions, 350 to 400 with branches | The old fixtures no longer open, nor does a store of 0.3.0 that holds such history |
| Constructors that only assign, as dataclasses | 212 in 49 classes | No mechanism goes, and private attributes become parameter names |
| Flower's `ClientApp` as a trainer | 185 | A documented feature |
| The refresh of symbols before a removal | 70 | A removal lowers the margin until the symbols are repaired |
| Parallel forking in `cluster up` | 45 | 500 peers fork in 5.6 to 7.7 s instead of 1.3 to 2.7 s |
| `ThreadExecutor` | 45 | A second interpreter for each peer that uses it |
| `BufferRecycler` | 44 | The gain in [update-costs.md](update-costs.md) |
| The restoration of round 0 in a recovery | 38 | Round 0 stays missing if no survivor has archived it |
| The child process for initial weights, as a call to the trainer's worker | 35 | The worker must run without a model |
| `LruCache`, as `cachetools` | 31 | A dependency |
| `Layout.apply_delta` | 14 | Only tests call it, as their reference, so it would move there |

Spare files were [deleted later](running-sums.md#passes-of-each-box). The coordinator's diagnosis of a slow receiver is what the test of a slow downlink
asserts. The resolver and the worker pool exist because the standard versions block or cost more.
