# A box never started after the release of its store was deleted

**Found by** an independent test. A box was off during a second upgrade, and the release between the two was deleted, as the manual allows. Every start exited with "the store has version 8".

**Cause.** The original release cannot open the store, and the box's proof names the deleted release. The peer exited before it listened, so no greeting could name the staged one.
A box that had lost its proof and its marker was in the same state.

**Fix.** While any later release is installed, such a peer stays up without its store. It listens, dials the provisioned roster every 2 s, reports the cause as `upgrade_error`, and switches at the first proof or marker of a release that opens the store. It writes only those two files.
With no later release it still exits. Starting the newest installed release was rejected, since that one may never have committed (`SEARCH_IGNORES_MARKERS` in spec/).

**Limits.** The current roster is in the store, so a box that nobody can dial needs one member that still has its provisioned address, or a seed. It used to ignore its seeds, which `test_box_behind_nat_follows_an_upgrade_without_its_release_after_every_address_has_changed[True]` showed. Without either, it would need the addresses in a file whose format no release may change. The waiting code is that of the release which the command line names.

**Tests.** `test_absent_box_follows_after_the_release_of_its_store_is_deleted`, simulated with only inbound and only outbound dials, and on real processes. The two `test_box_that_has_lost_its_release_*` asserted the exit.
They now assert that the state file is unchanged and no later release starts, until its upgrade commits.
