# `model set --file` through a slow box stopped all commits

- **Found by** two independent tests. With 80 MB through 1 Mbit/s, no round committed for 835 s and for over 1,021 s, and Ctrl-C did not release the round.
- **Cause.** The new model was the open round's candidate from its first chunk on, and every chunk renewed the stall timeout.

## Fix

The model is *staged* before any round takes the change (`dissemination/staging.py`). The asked peer gossips a small state, every peer fetches the model into memory
at the lowest priority, and a bitmap of the holders comes back by the same gossip. The change is offered once a quorum has the model, so its round only writes it to disk.
The staging ends when the command stops polling, or 10 failure timeouts after the loss of its source. The holders are counted anew every 4 failure timeouts, since a restart loses the model.
If they all restart just after the offer, the round drops the change in time for promise P5.

The transfer can outlast a signed change, and an admin's pin outdates one. So the command signs anew, unless another `model set` or a recovery came between. Its timeout runs from the latest progress.

| option | result |
| --- | --- |
| Only drop the change at the round's latest close | Not enough: a commit every 600 s, and a model that needs longer never commits |
| Poll every member for the model | Not built: 4,000 handshakes per poll, over the link that is already the bottleneck |
| Stage on disk | Not built: the download needs the buffer anyway, and no vote depends on it |
| Serve every request at once | Simulated at 0.2 Mbit/s: ten replies shared the uplink, and the source's own catch-up missed promise P4 |
| Also pace the replies at 75% of the stated uplink | Still missed it: a reply of 4 chunks held the source's requests on that connection for 40 s |
| Also limit a request to half a second of the source's uplink, or one chunk | Kept. 16 MB at 0.2 Mbit/s took 1,350 s beside the box's own uploads, where the link alone needs 640 s, and no promise was missed |
| Every box of the source's site exports | With 7 boxes behind 10 Mbit/s, each of 16 chunks left the site 5 times, and 80 MB took 270 s. The command also took the copies on the LAN for progress |
| **Only the source exports, unless that stalls; the progress is that of other sites** | Chosen: 22 transfers and 130 s, where the link needs 64 s |

## Elsewhere

A change of the members waits in its round for a quorum of the new roster, but only for the round's ordinary delta, and only for the stall timeout. The hand-over of a removal already ran beside the rounds.
The checks before a change (disk space, round trips, dialable members) were skipped if the command repeated its request to a new attempt, as after a restart of the peer. They now always run, and refuse once no open round can have the change.

## Cost

One more model in each peer's memory during the command, about a heartbeat per hop before the offer, and three new messages. A box without a stated uplink does not pace its replies. With 134 simulated peers, 80 MB through a fast site committed after 17 s. It was not measured above that.

## Tests

`test_rounds_keep_their_period_while_a_file_spreads_from_a_slow_box`, `test_no_round_waits_for_several_models_that_do_not_spread`, `test_abandoned_staging_releases_its_memory_and_admits_another_model`,
`test_replacement_that_spreads_slowly_is_dropped_within_the_commit_interval` and `test_command_signs_again_after_another_change_unless_that_replaces_the_model`.
