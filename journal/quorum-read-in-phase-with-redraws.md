# A minority's status named running peers as unreachable

**Found by** CI, after other changes of timing: in `test_minority_that_boots_alone_counts_the_answers_to_its_quorum_read`, `status` heard 14 of 15 running peers for several seconds, and named three different ones.

**Cause.** Isolated peers redraw a link about once per heartbeat, and a response is lost if its link is retired in the 30 ms after the request. Peers that boot together redraw at the same instants.
The quorum read repeats its request with the same period, so once the two coincided, each request lost up to half of its responses, and some peers were lost three times in a row.

**Fix.** An isolated peer keeps its surplus links for a quarter of a heartbeat after each request.

**Not chosen.** Jitter in the read's interval also passed the test, but only makes the loss rarer. Rule S11 relies on dropping the responses on retired links.

**Cost.** A surplus link of an isolated peer can last a little longer.

**Test.** The test above, unchanged. Of 20 seeds, 2 fail without the fix and none with it.
