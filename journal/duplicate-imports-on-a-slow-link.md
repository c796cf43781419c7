# Several importers fetched the same chunks over a slow link

**Found by** CI, when a change of timing tipped `test_site_with_a_slower_link_than_stated_finishes_a_download`, and by [the sweep of deadlines](sweep-of-deadlines.md), seed 2000000235. All figures are simulated.

**In one site.** The link was slower than stated, and one pause made the second rank import too. With two importers each chunk took twice as long, which is over the rank's delay, so both went on to the end, and often asked for the same chunk.
A peer now waits at least 1.5 times as long as its own latest imports took, up to 15 s. If its own path is fast, it still takes over from a slow importer. The download took 51 s before, and 39 s after.

**In several sites.** Three fast sites each asked a majority on 128 kbit/s for two random chunks of 8, in three waves of 22 s, for a delta of 28 s. Now each site begins with its own share of the chunks,
and asks for 2 s of that uplink at a time, or one chunk. The longest lag went from over 60 s to 51 s, and for seed 2000000147 from 53 to 39 s.

The count of chunks was first rounded up. Six requests of 1.7 s then took longer than a later rank waits, and seed 2000001083 missed its first catch-up. It is now rounded to the nearest.

**Not built.** A queue at the source. Its readers would time out in it, and a refusal is retried every 50 ms, which would fill such a link.

**Cost.** A single reader of a slow majority leaves its uplink idle for one round trip in each chunk of over 2 s.

**Tests.** That test, and seed 2000000235 of tests/simulation/test_deadline_sweep.py.
