# A hub with a hung disk made updates expire

**Found by** an independent test of disk faults, once, and then by a sweep of the simulator: 5 of 192 runs with a `max_staleness` of 0 or 1 expired an acknowledged update.

**Causes.** An upload moved chunks away from a slow holder only after its uplink had finished a shard. If the only other hub is in the uploading site, it never does.
And a relay has one progress count per base round, which kept growing for a batch that had left before its disk hung.

**Fix.** The uplink also counts as idle if no other site has confirmed a byte for a progress window, and the probe shows spare capacity.
A relay reports no progress while a disk operation has exceeded the failure timeout.

**Not changed.** In one run the coordinator verified no signature, since the simulated hung disk also delays work that only needs a thread.
With that work exempt from the hang, nothing expires. A real peer has 12 threads for both. The other four runs now expire nothing.

**Cost.** A shard or an update may be sent twice after a pause of a link or a disk.

**Tests.** `test_hung_hub.py`.

**A later failure.** After changes of timing, both tests had updates with a staleness of 3. The sender's timeout began only with the next commit, which the hung hub had delayed by 5 to 11 s, and three short rounds then passed.
A relay now reports an overdue disk operation with a count of its own, and the timeout runs from that report. A refusal at once was not tried: it would move copies off every disk that is merely slow.
