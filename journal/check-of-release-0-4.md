# The promise check of release 0.4.0

The whole [promise check](../promise_check/README.md) had not run since the running sums, the in-place addition of the delta and the close rule were added, and never in the compact precision.
A model that wrote none of that code ran it, and compared its scenarios with the manual. All figures are from real processes, on 32 shared cores with a load average of 40 to 130.

## Bugs

Each has a test that fails without its fix. None lost or doubled an update, lost a round, or forked.

| trigger | effect | cause and fix |
| --- | --- | --- |
| `recover` with a wiped survivor that has not downloaded a model yet. One real run behind NAT, and every run of the simulated test | It reported round 0 after round 8, and had the untrained model at the stable path for 6 s (P4) | The recovery ends the fence at once, and only the fence had withheld the held round. A peer now shows no round before its ledger's latest recovery. That needs no state, so it holds across a restart |
| Fsyncs of 2 s, in two of two runs | Most updates got 503 from a working peer | The wait for the state file to list the update's key had the 5 s timeout of a request. It now has the disk timeout, unless the disk has failed |
| One slow write of the stable path, in six runs. Four had no injected delay | A model of 100 kB was stale for up to 30 s, even between rounds 8 s apart | The pause after a write was 20 times its duration. That duration now counts only up to the model's size at 2.5 MB/s, which changes nothing from 3.75 MB |
| The link of a coordinator drops to 128 kbit/s, with rounds of 1 s | Its catch-up took up to 88 s (P4) | A peer counted only the changes of its own ledger towards its lag, and that link was too full for a ledger. So it requested no throttling, and stood as coordinator again. It now also counts the announced commits that it has not fetched |

**The slow link was no regression of one commit.** The first catch-up took 38 to 62 s in six runs of `c853500a`, and 63 to 88 s in seven of later commits. But four commits in between gave about 45 to 70 s, and a later one 38 to 50 s.
Side by side on `845d3980`, the longest catch-up was 50.6, 52.9, 60.7 and 75.6 s without the fix, and 25.1, 30.7, 37.3 and 38.8 s with it.

**The search for the first mistake.** A fence ends in two other ways: with round H + 1, and at the founding, where no round precedes 0. By its code, release 0.3.0 has the first bug too.

**A wrong first fix.** The stale stable path first looked like the documented skipping of rounds, and the check got a longer limit for delayed fsyncs. The next run failed without that fault, so the limit is back at 10 s.

## What was not covered

| promise | new scenario | result |
| --- | --- | --- |
| A fleet of 0.3.0 with an archive, roster changes, a recovery and pending updates continues | `upgrade_history` | Every old round exported with the same hash, and every pending update was included once |
| A running sum is right after faults, and after subtracting an input | `sum_outages`, `sum_outages_15_sites`, `sum_io_errors` | No violation, and no peer reported a wrong sum |
| Failed reads, writes and fsyncs lose nothing | `fleet_io_errors` | No violation |
| A partly added delta leaves no trace | `second_delta` | No violation, also for trainers and stalled downloads |
| The close rule | `close_rule` | One straggler of 21 is deferred, and three are awaited |
| Signing keys | `signing_keys` | No violation |
| A recovery whose survivors are all behind NAT | `nat_survivors` | The returning majority was suspended |
| F1 to F3 with the plan of a large fleet, on a busy machine | `large_200` | No violation |

The peers verify their own sums and discard a wrong one, so a bug in a running sum would cost only time. Those scenarios therefore also read the logs.

## Runs

| commit | scenarios | passed | the others |
| --- | --- | --- | --- |
| `c853500a` | All 87 small fleets, in 19 minutes with 14 jobs | 86 | `slow_fsync`: the second and third bug |
| `d536e8c9` and the second fix | 71 in the compact precision, in 23 minutes with 8 jobs | 63 | The first bug once and the third four times. Two had a mistake in a new helper of the check, and `slow_upload_outages` does not apply |
| `ca7e7ef2` | 30 of those that the latest changes concern | 29 | `slow_link`: the fourth bug |
| `ca7e7ef2` | `large_200`, compact | 1 | |
| `b86af210` | 8, with `slow_link`, `nat_recover` and `upgrade_history` | 8 | |

## Mistakes of the scenarios

- `upgrade_faults` expected no `upgrade_error` from a removed peer, which gets no release but can learn of the upgrade. Only some seeds have that order.
- In the compact precision, the site of `slow_upload_outages` uploads in time, so its fault never starts. It runs only in the exact one.
- `second_delta` missed its moment in two runs. Once the hubs have sent each chunk once, the fleet commits their delta without them, and `GET /v1/health` shows the close up to a second late. The hubs' uplinks are now throttled first.
- Release 0.3.0 reports the freeze of a recovery as `fence_reason`, which the check `fencing` took for a fence.

The bound of an ordinary compact round was at most 0.49 of its change, against the documented 0.5.

## The check after the last fixes

Another model, which wrote none of the release, repeated the check on `ba4e948a`. The small fleets ran side by side, at a load average of 55 to 95, and so did those of 200 peers. Of `src/`, only the dry run of `prune` had changed when the check ended.

| scenarios | seed | passed | the others |
| --- | --- | --- | --- |
| All 96 small fleets, with 14 jobs: 6,463 rounds and 44,766 acknowledged updates | 733554 | 94 | `remote_acknowledgement`, `sum_outages` |
| 32 in the compact precision, with 8 jobs: 1,852 rounds and 11,782 updates | 687714 | 30 | `dissemination_outages`, `recover_new_peers` |
| `large_200`, `large_upgrades` | 675659 | 2 | |
| `large`, compact | 983100 | 0 | Its partition came too late 5 times, so F3 never started. Every other check passed |
| Only F3 of `large`, compact | 812041 | 1 | |
| Only F2 of `large`, compact, with a wait for a new round | 839008 | 1 | |

`slow_upload_outages` and the exact `dissemination_outages`, which are known issues, passed with inclusions of up to 33 and 50 s.

### Open: an error above half of the change

In `dissemination_outages`, the bound of round 2 was 0.507 of its change, and that of the other 32 rounds with updates at most 0.472. The model was within the bound that its record stated.
The three one-box sites of six chose the step ratio 1.22 from the counts of round 1, and then had 60% of the squared counts. The formula gives 0.511 for those counts, and [the design](encoded-vectors.md#the-step-of-a-site) had predicted such rounds.
A `MAX_SITE_STEP_RATIO` of 1.06 instead of 2 passes the new test, but would cost the smallest sites about 0.7 bits per weight. It was not applied, so this is a known issue with an expected failure.

### Three mistakes of the scenarios

| scenario | failure | evidence | replacement |
| --- | --- | --- | --- |
| `remote_acknowledgement` | 7 old rounds had no holder | That seed wiped all 9 disks within 23 s, which P2 does not cover. Two further runs listed the files each second. The next site failed 2 to 4 s after the previous one had returned, and holders check each other every 4 to 8 s. One run lost 4 rounds, and the other fell to 1 copy. Release 0.3.0, without `remote`, fell to 1 copy in two of two runs | Every round must have 5 copies again within 60 s of each wipe. P2 now says how long a wiped peer counts |
| `recover_new_peers`, compact | `recover` named two missing rounds that the check took for held | A listing in a run with the same seed shows only their `.delta` files on the survivors, without a record. Deltas outlive their rounds for later ones and for catch-ups | A delta counts only beside its record |
| `sum_outages` | A peer with a filled disk reported no `storage_error` | It had 6 MiB free again 2 s after the fill. It then refused updates and went on voting, as documented for less than 3 models of space | The fault also takes the space that a peer frees, until that peer reports the error |

With those changes and the failed runs' seeds, the three scenarios passed once each, as did `nat_remote_acknowledgement`, `full_disks`, and on a new seed `hung_disks` and `mistakes_with_disks`.
Two earlier attempts with release 0.3.0 ended at the option `--acknowledgement`, which it lacks. The two runs without it lost no round, and failed only the steps that need that option.

### 1,000 peers

The exact precision needs 50 GB beside the check's floor of 6 GB, and 51 GB were free, so **it was not run**, and its known issue stays. The compact one took 16 GB, and 59 GB of memory.
The fleet had the machine almost to itself, and raised the load average to 900.

| run | rounds | acknowledged and included | longest gap, catch-up and inclusion (s) |
| --- | --- | --- | --- |
| F1, and five partitions of about 450 peers | 45 | 37,943 | 16.1, 14.2, 28.6 |
| F3 alone: 300 peers restart, 4 of them wiped | 10 | 7,700 | 19.0, 11.7, 31.1 |
| F2 alone, 5 s after a commit | 11 | 8,932 | 18.6, 13.3, 34.9 |

Each partition of the first run took effect 8 to 10 s after the previous commit, in rounds of about 11 s. Its round then committed within 1 to 7 s with all 1,000 updates, so the hubs had finished. The next rounds had only the majority's updates.
Unlike F1, `split_hubs` does not wait for a new round. With `min_round` set to the next round, its first attempt interrupted the hubs. That change ran only this once at that size, and is now in the scenario.

## After the last fix
The last fix was to the dry run of `prune`. At `6c73fb31` (seed 284968), `prune`, `controls`, `controls_compact`, `archive_full`, `upgrade_history` and `f1_f2_f3` passed, and **`nat_controls` failed.**
It drew a `members remove` through the leaving box of the only dialable site. Such a box cannot verify that another stays dialable, so the command is refused and changes nothing, as designed.
The scenario does not expect that, and ended 0.7 s after its last three acknowledgements, whose updates it then reported as missing. It was neither corrected nor run again.

## Random seeds
`python -m simulator run --peers 5:12`. 1,400 seeds from 1720000000 ran during the last source changes, and those from 1730000000 after them.

| seed | finding | result |
| --- | --- | --- |
| 1720000339 | A lost majority went on, since all survivors were behind NAT | [Fixed](outbound-only-sites.md) |
| 1720000567, 1720001046 | An isolated owner did not try its reachable neighbour for a new second copy | Fixed |
| 1720000825 | The retention skipped a model that was marked as damaged | Fixed |
| 1720001042 | No commit: every dialable peer was fenced, and the status `SLOW_LINK` of one hid that it could not lead | Fixed. After the filtered attempts, an outbound-only peer is elected |
| 1730000859 | Two isolated boxes stayed in an abandoned epoch, with no possible contact | The checker was wrong, and is corrected |
| 1730003574 | A pruned round kept its file on a disk whose reads and writes had failed | A known issue |
| 1730003641 | The final audit timed out, since an upgrade restarted the peer that ran its request | A fault of the simulator, not corrected |
| 1730004629 | A box that an interrupted command had frozen in a rival history stayed suspended after one more recovery. The other ten committed | A known issue. Its status advises repeating the command, which was not tried |
| 1730004796 | Three boxes lacked a round for 60 s, whose only holder was cut off. The fourth of their side lacked the fleet's release, so they had no quorum | Probably the checker counts that box. Not corrected |

So 5 of the 5,000 seeds from 1730000000 failed, and none of them lost data or forked.
