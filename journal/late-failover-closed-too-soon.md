# A late failover closed the round before the resend

- **Found by** seed 0 of the row `coordinator-loses-power-2-times` (4 of 14 updates, after 556 s), and by a simulated coordinator whose uplink fell to 280 kbit/s.
  There, the successor closed an empty round 5 s after its plan, which expired the acknowledged updates of 4 healthy peers.
- **Cause.** A resend ended at the latest close, which keeps 60 s for a further failover, whatever that close left out.
- **Fix.** While a failover has left the round without the updates of a quorum, it keeps only the time for one dissemination before the close without updates.
  An update in its last round gets the expected resend and 32.5 s, if it had arrived before the failover or a quorum is missing.
- **What failed.** Reserving only the last round's dissemination. After 4 losses, the quorum needed slower downlinks, and the round became empty. It now allows for the slowest one.
- **Result.** The rows with 2 to 4 losses pass seeds 0, 1 and 9.
- **Cost.** Such a round has less time for a further failover. The wait for an expiring update can miss P5.
- **Tests.** That row, and `test_failover_after_the_latest_close_waits_for_the_resend_of_*`.
