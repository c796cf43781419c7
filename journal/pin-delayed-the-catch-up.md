# A pin delayed a site's catch-up

**Found by** an independent test: `model pin` commits while a site is cut off, whose link carries the model in 38 s.

**How it showed.** The site had the latest round after 80 s, or after 102 s with 4 boxes.

**Cause.** The pinned download had the priority of a round, above the catch-up. In a site of several boxes the two have different importers, so no priority in one peer's flow control could have ordered them.

**Fix.** Every peer of a site lacks a round at the same time, so each can tell that the link is needed. `BackgroundImport` then requests nothing from other sites. The pause does not count towards the delays after which a second peer imports too.
Rounds can keep a link busy for ever, so after 60 s the pin gets short bursts, about a fifth of the link. The staged model of `model set` had the same defect in sites of several boxes, and uses the same class.

**Result.** 81.4 s before and 41.7 s after (real processes, one run each).

**Cost.** A returning site serves its pin one download later. Until then its stable path keeps its earlier file.

**Tests.** `test_pin_of_an_outage_follows_the_latest_round` and `test_pin_arrives_on_a_link_that_the_rounds_never_leave_idle` in `tests/simulation/test_catch_up_deadline.py`.
