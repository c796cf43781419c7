# What can be deleted from `src/`

**Problem.** The fixes after 0.3.0 added about 1,300 lines to its 37,092. The goal was to delete as many, without weakening a promise or a test.

**Result.** 122 lines. Every larger candidate is needed by a fault test, or has a measured gain.

## Deleted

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

**The confirming probes.** A lone hub's link fell to 1 Mbit/s for 105 s, on three seeds. With the probes, the longest commit gaps were 16.7, 18.2 and 11.8 s,
and the fleet reached rounds 31, 36 and 30. Without them, the gaps were 17.3, 35.9 and 15.9 s, and the rounds 23, 30 and 29. No test in `test_slow_hubs.py` or
`test_slow_site.py` detects that loss.

**A wrong guess.** "Always spare" looked deletable. It passed those two files, and five rows of the slow links on eight seeds each. It changed the commit
after a dead hub or a backlog by under 5 s, since the coordinator also measures a reported hub. Only the outage test showed the need for the probe.

## Not tried

- **Spare files** save 12% of a round at 400 peers ([round-speed.md](round-speed.md)).
- **The coordinator's diagnosis of a slow receiver** is what the test of a slow downlink asserts.
- **`cachetools`** would replace 31 lines by a dependency. The resolver and the worker pool exist because the standard versions block or cost more.

## Searches

A detector of repeated runs of four lines found 377 pairs. The first 100 were mostly imports, constructors and option lists. Vulture, and a search of
mypy's types for members that nothing reads, found two dead functions. A search for parameters with one value or no use found about ten, most of which
tests or tools set. Branch coverage was not measured.
