# The removal of a slow site never committed while the archive was full

- **Found by** an independent test of full disks.
- **Cause.** A slow site leaves its updates to the open round, which sends one batch instead of one copy per box. With a full archive no round opens until the change is offered, and the offer waited for those updates.
- **Fix.** The site waits only while a round has a plan. After a failure timeout without one, it copies its updates.
- **Cost.** The copies take one upload per box. A long failover or vote can start them needlessly.
- **Test.** `test_slow_site_is_removed_while_a_full_archive_opens_no_round`.
