# The second copy in another site

- **Problem.** Both copies of an acknowledged update were in one site until its upload, so the destruction of the site lost it.
- **No default fits.** A remote copy costs a site one upload per box instead of one per round, and a cut-off site cannot acknowledge at all. So it is a committed setting, and `site` stays the default.
- **Design.** A box that is alone in its site already sent its copy to a hub, which relays it. With `remote` every box does that. One predicate, `Routes.may_hold_other_copy`,
  filters the owner's candidates, decides whether a confirmed copy counts, and filters a lone holder's replacements.
- **A change with pending updates** needs no drain. A copy in the site stops counting when the owner learns of the change, so the owner makes another.
- **Exceptions.** A removal hands an update to any staying peer, since refusing would block it in a fleet of two sites. A holder accepts the owner as the other copy
  wherever it is, since the owner places a remote one itself.
- **Candidates.** With one hub, in the owner's site, and no link to another site, the list of holders was empty. The standby peers of other sites now follow the hubs.
- **A site that is a quorum by itself.** At first it committed empty rounds while no other site took a copy, so that no 202 would rest on one site. That was wrong:
  seed 810000452 showed updates that had been acknowledged earlier staying deferred beside a quorum, since the second copy was also their only path to the hubs.
  Once every remote candidate has failed, the owner now also hands the update to a relay of its site. That copy acknowledges nothing; the commit does.
  Destroying that site destroys a majority, which no setting covers.
- **A last copy that reaches no other site** stayed alone although its site had a second disk (seed 900000418). It now goes to a neighbour in the site as the last resort, and
  the search for another site goes on.
- **The owner tries each relay in turn.** It first tried one per search for another site. That search outlasts the suspicion of a relay, so it chose the same failed one for ever (seed 920000236).
  The candidates are its overlay neighbours in the site. The site's tree could list only cut-off peers, and skip a reachable one that had just restarted (seed 920001346).
- **One site.** `init` and `members` refuse it. A recovery must not be refused, so it resets the setting and says so.
- **Tests.** `tests/simulation/test_remote_acknowledgement.py`, and the simulator's `destroy_site`, `change_acknowledgement` and `remote copy` checker.

## A cut-off owner tried the other sites twice
A random seed found an update that had one copy for over 10 heartbeats. The owner copies it within its site only once every remote candidate has failed, and it evaluated that before the probes that showed it.
It now does so after them too. From the cut to the second disk, that takes 8 to 9 heartbeats instead of 14 (simulated). `test_owner_in_a_cut_off_site_gets_a_second_disk_there_in_time` covers it.

A second seed had the same effect with `site`. With every candidate suspected, the owner fell back to its neighbours, and always to the first, whose disk had failed. The other had timed out in an earlier cut.
A neighbour that has just failed now comes last there (`test_routes.py`).
