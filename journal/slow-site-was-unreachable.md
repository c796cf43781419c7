# A slow site was called unreachable, and its WAN bytes froze

**Found by** an independent test, with a downlink of 200 kbit/s and rounds that were shorter than the model's download.

| how it showed | cause | fix |
| --- | --- | --- |
| `RECEIVED` stayed at 1.0 MB for 18 rounds | The site sent its totals only with its answers to the first two and the last heartbeats of a round, and missed those | Once a record has no newer total, every answer carries it |
| `status` called the site unreachable in a quarter of the samples | Only the peers of the latest record counted as heard for a failure timeout, so a short round that the site had missed ended that | The peers of every record of the last failure timeout count |

With real processes, the bytes were then at most two rounds late, and the site was unreachable in 2 of 129 samples (one run).

**Open.** In those samples the link's queue had delayed the answers for over a failure timeout. Only the site's neighbours know that its links work, and no message carries that.
The simulator's links did not reproduce either effect at 20 to 200 kbit/s, so the tests drop the answers.

**Cost.** About 15 bytes in each answer of a site whose total is overdue. **Tests.** `test_wan_bytes_grow_at_a_site_that_misses_the_first_and_the_last_heartbeats`, `test_site_that_misses_a_short_round_is_not_unreachable`.
