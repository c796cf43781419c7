# A second founding that reuses an id stops the fleet

- **Found by** an independent test on real processes. A first roster of 3 had grown by 4 boxes. It was re-imaged, founded again while cut off, and enrolled one box. After the contact, the 4 later members stopped too, although they are a quorum.
- **Cause.** A branch has a quorum only if its peers outnumber those that only another branch has enrolled. It recognizes those by ids beyond its own roster, so it missed the one whose id it had reused, and counted 4 against 3. Two branches with a quorum both stop.
- **Still open.** No fix was tried. Counting reused ids changes which branch votes, so `spec/branches.py` must model them first. The fork is reported, and no data is lost.
- **Test.** `test_second_founding_that_reuses_an_id_does_not_stop_the_fleet` is expected to fail with the reused id, and passes without it.
