# Three ways in which a failed root cost its site an upload or a round

**Found by** the tests of [streaming](streaming-by-chunk.md), in the simulator. By reading, all three are older than it.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a hung disk at the root, its whole site missed the round | The next root offered its batch to the old one, which answered that it had those keys. The sender then left them to it until the next plan | A relay with an overdue disk operation refuses instead | `test_failure_in_the_middle_of_a_stream_delays_no_other_update[root-hung disk-exact]` |
| After a power loss of the root, a site on 1 Mbit/s uploaded two batches of 35 s | The next root noticed the failure 0.7 s before one owner did. That owner's copy was confirmed long ago, so it answered that nothing was to be expected | An update whose replica in the site has missed a confirmation is in transit | `test_next_root_resumes_a_stream_only_if_it_computes_the_same_chunks` |
| A peer never returned to a relay that had recovered, and the site sent 1.9 vectors | It compared the relay's progress count with the latest one, which the offers of its other vector refreshed just before | It compares with its own previous probe | `test_site_returns_to_a_stalled_relay_once_its_upload_advances[2]` |

**Cost.** A relay whose disk is merely slow, for more than a failure timeout, can be bypassed where its conflict reply would have saved an upload. The coordinator still takes each key once.
