# Independent test of the closing of keys

[The mechanism](keys-close-by-progress.md) was tried as a new user would, on fleets of 5 and 7 real processes with several rounds per second, for 30 minutes.
Each update had a coordinate of its own, so the models alone show how often it was included. That was compared with every update's state.

## What was tried
| case | count | result |
| --- | --- | --- |
| An owner and its holder are killed with 1 to 4 acknowledged updates. Meanwhile a prune, another `max_staleness`, a restart of all, or a damaged, deleted, wiped or restored copy | 128 absences, 40,726 updates | None counted twice. 4 were not included and were reported as `expired`: the owner's file was deleted, and it trained on while the holder was off |
| An upgrade from 0.3.0 with an expired update, a pending one, and a pending one with over 24 later ones | 1 | The first stays expired, and the others are included |
| An upgrade after a kill around a vote | 12, of which 6 had a stored vote for the next round | Every update is included once |
| A removed owner, a replaced one, three renewals, a move to another site, and `recover` | 1 each | Included, up to 88 rounds late |
| Both copies damaged, wiped or unreadable | 4 | `lost` or `expired`, and the owner trains on |
| An expiry after a prune, and before one | 3 | `expired`, and `unknown` once the deciding records are pruned |
| The promise check's `long_absence` and `slow_upload_outages` | 1 each | Passed |
| Simulated: a site whose upload takes 47 s, in rounds of 10 s | 5 runs of 500 to 1,500 s | No starvation: at most 26 rounds late. With `max_staleness` 0, release 0.3.0 committed 3 rounds instead of 49 |

A key closes only after later base rounds have left the window, so never before 0.3.0 would have closed it under the same setting.

## Finds
| find | state |
| --- | --- |
| A rejection as `lost` left `status` healthy, with no log entry, metric or alert. Release 0.3.0 reported the same loss as an expiry | Fixed: a peer looks up the outcome of every file that it could not load |
| `status` through a paused parent said that no coordinator answers (1 of 12 seeds, also in 0.3.0) | Fixed: the request is repeated once a heartbeat arrives on another link |
| A relay's first copy of a batch to a congested holder had no backup and kept advancing, and the site's other batches waited behind it for 44 s | Fixed: it ends once another vector has left that holder |
| `relay-port-slow-after-acknowledgement` fails on 5 of 8 seeds, also in 0.3.0 | [Fixed on 11 of 12 seeds](late-uplink-check.md). The last fix above took seed 0 from 62 to 42 s, with a limit of 40 s. In the four failures that were read, the slow peer becomes a hub before its first probe ends. Reporting a single failed probe to the coordinator still failed 3 of 8, and [blames fast peers](hub-with-a-slow-uplink.md) |
| Repeated power losses can exceed the reserve of a list | [Fixed](keys-close-by-progress.md#power-losses) |

An update that was submitted again in the round that rejects it as `lost` got 202 and stayed rejected, as the simulator has since shown. The owner now answers 503 under the
same condition under which it reports the loss, which a restart does not change, and 422 after the rejection. An owner whose file was deleted, and that restarted
between its report and that commit, still answered 202 with exactly 15 later updates. [The report now waits](keys-close-by-progress.md#an-owner-that-cannot-read-its-update) for the 16th.

## The changed checks
- The deleted tests assert waits, drains and proofs that no longer exist. Their replacements require the inclusion, and P5.
- The slow-link tests that start on a fast uplink still load the link: the mixed batch is returned and sent again, and the outage still falls into an upload of one model size.
- The test of two damaged copies had lost its assertion that both holders report the loss, which hid the first find. It is restored.
- The update of an abandoned branch is `deferred` with `is_lost`, as in 0.3.0 before its window ended. Its test now also requires the later rejection.
- The restart of a hub in mid-upload failed on 11 of 12 seeds, also in 0.3.0, because it required the hub to stay. That requirement was wrong: keeping the hub gains at most 0.5 s,
  and costs 25 s on two of three seeds once other sites have submitted. The test now also runs unpatched, where only the restarted hub may be replaced.

A second reader found that replacement as strict as the original. With `find_unusable` patched, its two assertions together are the original's: the same hubs, and every update in round 1.
The configuration, the workload and the time of the fault are unchanged, and seed 0 remains. The patch also hides the replacement of any other hub for one request timeout, which the unpatched case covers.
Only the unpatched case lets the restarted hub go, which rests on the argument above; its numbers were not measured again. Both cases also pass on seeds 2 to 5.
Despite its name, the test bounds no time: like the original, it requires only that no update misses the round.
