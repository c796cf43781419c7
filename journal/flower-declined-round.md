# A Flower round in which every client declined was repeated for ever

**Found by** an independent test. An app sampled in its client, seeded by the round. After one round without a sampled client, no later round had an update. The same test found that `model set` consumed a Flower round, and that a box trained a round again after it had missed the collect timeout.

**Cause.** [The earlier fix](flower-rounds-in-a-pause.md) subtracted every unchanged round, whatever had left it empty, and no round that replaced the model.

**Fix.** `FitContext.admin_round_count` replaces `unchanged_round_count`, which no release had. It counts the rounds of a pause, the replacements, and the unchanged rounds whose record has a change. The roster lists all three, so no record changes.
A trainer gets a base round only when the peer has its roster, so the count is always known, and a lagging Flower box no longer skips a round.
Keeping the empty rounds of a slow start free was rejected: no record tells them from rounds that every client declined.

**Cost.** As in 0.5.0, an empty round during a slow start or an outage of all trainers advances the schedule. A late update still counts in a later round, which it never does under Flower, so the script with a slow first training still reports other weights, although no round repeats.

**Open.** If a pause or a change closes a round while a box trains, the box trains that Flower round again, and both updates count. The trainer does not know whether its first update is still pending, and making it wait would change the timing of peers.

**Tests.** `test_admin_round_count.py`, `test_admin_rounds_do_not_advance_the_schedule`, and the xfail `test_round_that_a_change_interrupts_is_trained_once`.
