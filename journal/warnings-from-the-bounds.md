# Two warnings of `init` did not follow their bounds

**Found by** a review.

**Uplinks, for P4.** Whichever sites are a quorum commit while the others are absent, and are then the only sources. `init` checked that only for one site with a majority.
Two sites of 5 Mbit/s with 4 of 7 peers need 64 s for 80 MB, and got no warning. It now finds the quorum of sites with the least total uplink, which is a knapsack over the number of peers, and warns if one model and the timeouts exceed 60 s.

**Settings, for P5.** It warned if the period and the collect timeout added up to 600 s. But the close is limited to the larger of the two after the previous commit, so fast links keep P5 with any valid settings.
It now warns if that time, the 60 s that a round reserves and the link bound of one round reach 600 s. The old test expected the false warning for a period of 420 s.

**Tests.** `test_slowest_uplinks_of_a_quorum_count_towards_the_catch_up` and `test_link_bound_counts_towards_the_commit_interval`.
