# Independent test of slow uploads, repairs, read errors and `--acknowledgement`

## Method
Tried as a new user would, on real processes of one overloaded machine, with the commands and the HTTP API. Weights, update states and the audit were checked.
`EIO` came from a wrapper of `os.pread`.

| tried | runs | result |
| --- | --- | --- |
| `remote`, 200 to 360 s of random faults, 2 and 3 sites, uplinks of 1 and 50 Mbit/s | 3 | Passed |
| Seven peers on one uplink of 0.3 Mbit/s | 1 | Included after 174 s |
| A hub paused during the uploads, alternately with 0.3.0 | 3 each | Its round is 8.7 to 9.8 s longer than the median, and 5.6 to 8.2 s in 0.3.0. The difference was not traced |
| `remote`: a site destroyed at its acknowledgement, removals in two sites, paused hubs, a paused site, the last other site removed, a slow site, stores of 0.3.0 | 9 | Passed |
| Four of nine peers killed, 26 old rounds | 1 | Three copies of each after 8 s |
| `EIO` at the start of every peer, for 20 s: rounds, the latest model, its record, updates | 6 | Nobody fenced. One audit within seconds of the repair missed holders, and one after 30 s did not |
| The same for the state file | 1 | Fenced, as documented |
| Lasting `EIO` of the latest model on 2 to 5 of 5 peers | 5 | One find |
| Uplinks of 100 and 128 kbit/s | 10 | One find |

## Two peers of a slow site coordinated in turn
- **Cause.** Their uplink delayed heartbeats by 1.4 to 2.3 s, more than the failure timeout, so no ballot had a quorum. Each peer stood 0.1 to 0.4 s after
  the other had stepped down. Other sites received the end of one ballot together with the start of the next, and never saw a vacancy.
- **Fix.** Once a coordinator steps down without a quorum, other sites do not wait for a further ballot of its site that has none. Only the latest such site is
  remembered, so two sites of a minority do not challenge each other.
- **That last claim was wrong.** In seed 900001663, a partition across the sites left each of two sites remembering the other. A promise took longer than a challenger waits,
  so they preempted each other twice a second for 700 s. A ballot of any other site now also clears the memory, so one step-down justifies one challenge.
- **Not chosen.** A backoff per peer does not help a site of many peers. One per site delays the first ballot after a partition.
- **Result** (simulated). The round commits 8 s after the first step-down, instead of not within 600 s. 6 of 6 seeds pass.

## The heartbeat interval fell back when the path was slowest
A queue of 32 frames takes 3 s at 128 kbit/s, so a handshake takes 6 s. The backoff counted a sample of over 5 s as a failure, and its lease lapsed.
At the stored interval of 1 s, links then closed and every dial timed out: the site made about 5 dials a second, and their handshakes filled the link.

| real processes, 1 s heartbeat, seconds for the run | 128 kbit/s | 100 kbit/s |
| --- | --- | --- |
| Before | Not included after 480, twice | Not included after 480 |
| A sample timeout of 30 s | 329 | Not included after 485. The samples themselves now filled the link |
| A timeout of 20 s, one sample per renewal, and no further monitor while the lease is renewed | 252, 325 | 383, 412 |
| Before, at the default heartbeat | 215 | |

The test runs at 128 kbit/s, the lowest supported rate. At 100 kbit/s its timeout would leave too little margin.

## A ledger page closed its link
Requests counted the progress of a large frame, but a link was still closed after one failure timeout without a whole frame. A snapshot of 256 KiB needs 16 s at 128 kbit/s,
so such a peer did not catch up (simulated, with a padded reply). A link with a pending request now counts that progress.

## `recover` refused a fleet that could not read its latest model
Those peers are no longer fenced, so the survey counted them as intact, and `status` named no disk. If the published copy was unreadable too, no command ended the stall.
A store now counts as intact only if the models of its held round and of its vote are readable, and the peer reports the read error.

## `capacity/sweep-70-percent` on seed 7 (open)
The share is 0.788 for a limit of 0.8, and was 0.820 in 0.3.0. Seeds 0 to 6 average 0.826, and 0.827 in 0.3.0.
The workload draws sample counts in the order of events, so any change of timing gives a seed other counts. This one now has 12,334, over 100 times the median.
That update [travels alone](needless-second-upload.md), which costs its site a second upload of 21 s. With `--no-update-limits` the share is 0.825.
Wrong guess: the round's wait of 6.5 s for it is the cost. Without the wait the share is 0.790, since the upload then delays the hub's export.

## Changed checks
- The test of a destroyed site had gone from 80 MB to 8 MB. It has 80 MB again, and destroys the site at the acknowledgement.
- The other changes only add tests or remove marks of expected failures. Seven of the new tests, which cover repairs, read errors and slow transfers, were confirmed to fail on 0.3.0.
