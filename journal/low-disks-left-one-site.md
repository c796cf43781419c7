# Low disks moved every copy of a round into one site

- **Found by** an independent test of full disks. Two sites fell below the reserve, and all 5 copies of each round moved to the third. Its loss then lost 65 of 65 saved rounds.
- **Cause.** The placement spreads a round over sites, but the step that replaces low disks counted only copies.
- **Fix.** If the accepting holders share one site, a low disk of another site is required to hold the round. New rounds, repairs, releases and removals all use that selection.
- **Cost.** In such a fleet the low disks keep a fifth of the archive, and fill sooner. A disk without any room still refuses.
- **Test.** `test_low_disks_keep_a_copy_outside_the_only_site_with_space`.
