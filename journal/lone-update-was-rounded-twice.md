# A lone box's update was rounded twice

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** In `compact`, a box that was alone in its site had a pending update, and was moved to another site. The round's error was 0.63 of its change, where at most 0.5 is promised.
- **Cause.** A lone box rounds with a site's step, since its update is the site's batch. The new site's root rounded it with that step again.
- **Fix.** The root uses the finer step of a sum for other sites, if a change since the base round lists an owner, or every other member of its site. Only then can the owner have been alone.
- **Not chosen.** A flag in the manifest changes the stored updates. The stated errors do not identify the step, since a sparse tensor overstates them.
- **Cost.** After such a change, which may be only a new address, that site's batches of older base rounds take about 2 more bits per value.
- **Test.** `test_pending_update_of_a_lone_box_stays_within_half_of_the_change_once_its_site_has_another_box`. Only its case `moved` failed before.
