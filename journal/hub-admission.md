# A hub accepted whatever was sent

- **Found by** an independent test, twice. With a backlog of 8 updates per box on disks of the documented size, hubs were replaced in a loop: 95 of 256 updates were included after 780 s,
  memory tripled, and in the simulator 16 sites committed nothing for 600 s. And with 60 sites, one hub needed 312 to 380 MB of memory where 247 are documented.
- **Cause.** Every site uploads all its base rounds at once. A hub that ran out of space lost its role and its shards, and so did the next one. Each refused payload stayed in memory,
  in a reference cycle with its error. And only the count of payloads in progress was bounded, at 1,024.

## Disk: admission at the offer
An offer states the size of its shard, estimated while the batch is still being encoded. The hub admits it if it fits the free space beyond the voting space and four vectors.

| problem | rule |
| --- | --- |
| Two batches each hold one hub and wait for the other | A deferred sender deletes its shards on all hubs. It sends again only once all hubs of a plan have reserved space, with small requests at doubling intervals |
| They then collide again | For one request timeout, a hub keeps space for the deferred and released shards, in the order of base round and id. An earlier shard also displaces a later one that has no data yet |
| The round waits for the deferred updates until its collect timeout | A hub that defers shards and has received nothing for a heartbeat tells the coordinator. The round then closes a heartbeat after its last submission, and not before its period |
| A write fails all the same, since other files grow or a quota applies | A hub with shards of this round keeps its role, and defers all further ones |
| One box has a disk that is too small for any round | It is replaced as before, but only in a round's first failover, so that a fleet of such boxes still commits |

A deferred upload has no deadline, so it reports no slow hub, and it counts as progress for the peers that relay through it.

**Not chosen.** A hub cannot evict a later shard that has data, since it does not know whether the batch has been submitted, and a missing chunk costs a failover after the close.
Reserving on all hubs before every upload would make each site wait for the slowest hub's reply, and for a frozen hub's timeout.
If senders reported their deferrals, a site with one deferred and one admitted batch would end the wait for both.

## Memory: windows
Each reply to an offer or a payload carries a window, and all windows of a peer share 32 MiB. This covers a relay's inputs and the copies of one-box sites too.
A sender always may send one block of 32 KiB, and the share of a silent sender ends after a request timeout.

**Not chosen.** Refusing a payload wastes the uplink that has carried it. Not reading from a connection blocks the pings and offers on it, and leaves the bytes in the kernel.

## Results
| case, one run each | before | after |
| --- | --- | --- |
| Real processes: 12 sites with a backlog of 192 updates of 8 MB, 400 MiB of disk | 176 and 357 s, 342 to 589 MB | 38 s in two rounds of 20 s, 154 MB |
| Real processes: the hub of 60 sites with 16 MB | 380 MB | 212 MB |
| Real processes: 16 sites with 256 updates and 355 MiB, and a restart of 12 of the 32 boxes during the upload | 95 updates after 780 s, without the restart | 21 s, 157 MB. A `model set` then commits |
| Simulated: 16 sites with a backlog, and 2 or 3 hubs | No commit for 600 s | All included within 60 s, and no hub replaced |

The simulator charged the holes of a sparse file, so the second of two hubs needed twice its true space. It now counts written bytes.

**Cost.** One measurement of the free space per quarter heartbeat while offers arrive, and a few bytes per reply. Data that a deferred sender has already sent to other hubs is sent again.

**Tests.** `tests/simulation/test_hub_admission.py`, `tests/unit/core/test_receive_window.py`, `test_backlog_of_8_updates_per_box_is_included_in_time_on_disks_of_the_documented_size`
and `test_payloads_that_60_sites_send_to_one_hub_fit_in_its_working_memory`.
