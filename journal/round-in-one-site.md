# Some rounds had all 5 copies in one site

**Found by** an independent test with 22 boxes in one site, and one box in each of two others.

**Symptom.** 3 of 25 rounds were only in the large site, although a twelfth of the boxes was outside it.

**Cause.** A peer serves at most 12 ring entries, one of them its own. With a twelfth outside, the entries of the largest site need all the other 11. But an entry of a small site could take a peer of another small site.

**Fix.** If the largest site has over 10 times the other peers, those take their second holder from it. Below that ratio they have enough entries in any case. Doing so in every fleet would move copies at the upgrade for no gain.

**Cost.** Such a fleet moves some copies once after the upgrade.

**Test.** tests/unit/core/test_archive_balance.py: `test_every_round_spans_two_sites_if_a_twelfth_is_outside_the_largest`. On the real peers, 0 of 25 rounds are in one site.
