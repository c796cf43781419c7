# Connected peers reported `isolated` while their disks wrote promises

- **Found by** seeds 22 and 24 of the row `no-survivor-is-isolated`: all hubs lose power while every disk call takes seconds.
- **Cause.** The state counted only durable promises. The failover took 8 of its 13 s, and a quorum's writes took longer than the rest.
- **Fix.** A voter whose promise is late responds to the second heartbeat with the flag `ACCEPTING`, and the coordinator announces a quorum of those. Only the status counts it.
  Founding, recovery and the archive still need promises. The status line still says when no quorum has promised for 13 s.
- **Rejected.** Counting every response: a peer that hears only fenced peers would be `active`, and a cut-off coordinator's count is up to 6.5 s old.
- **Cost.** One flag and one heartbeat field.
- **Test.** `test_survivors_stay_active_while_their_promises_wait_for_the_disks`.
