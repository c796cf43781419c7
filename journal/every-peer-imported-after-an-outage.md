# Every peer of a site imported after an outage

**Found by** [the sweep of deadlines](sweep-of-deadlines.md), seed 2000000029. All figures are simulated.

**How it showed.** A site of 13 was cut off during the download of a delta. After its return, all 13 asked for the same model at once, and the site had 3 of its 13 chunks after 45 s. The link needs 21 s for all.

**Cause.** A stalled download of a delta asks the round's hubs, which need no advert. So the site had offers throughout its outage, every rank's delay ran out, and the next download inherited that.

**Fix.** A peer without quorum contact does not turn to the hubs, and its delays begin anew while no other site offers a chunk.

**Elsewhere.** The import of a pinned or staged model already excludes the time in which it pauses.

**Cost.** None measured.

**Test.** `test_site_that_is_cut_off_during_a_download_returns_with_one_importer`: 8 of 9 peers imported before.
