# `recover` and `start` took a deferred dial for a stopped member

**Found by** an independent test. With a site that states 1 Mbit/s and some boxes without power, both commands refused again and again, although the members ran.
Once, `recover` succeeded without a site whose link had just returned. That locked the site out, and lost its two acknowledged updates.

**Cause.** The [dial backoff](thin-site-returns.md) takes the timeout of a dial to a dead box for a slow handshake, and an isolated peer keeps dialling dead boxes, so the backoff never ended.
The survey then got the same error for a dial that was not made as for one that failed. The [limit of denied dials](lockout-limit-stopped-a-survey.md) had been lifted for surveys alone;
the limits for a large isolated site and for a peer that is not upgraded had not.

**Fix.** `Messenger.suspend_dial_limits` exempts given peers from all four limits, where they are applied, so a later limit is covered too.

| caller | what a failed request means | now |
| --- | --- | --- |
| `start`, `recover` | The member is absent, and may be locked out | Dials every member |
| A removal's queries of updates, rounds and symbols | The member is absent, and its data may be given up with a flag | `History.call_or_dial`: if the route across a thin link fails, on which any hop may defer its dial, the peer dials the member itself |
| The memory and disk check of `model set` | The member is not checked | The same |
| `is_lost` of an update, an absent record, the verification in `recover`, the ids that a replacement rejected | Unknown | Unchanged |
| Holders, `audit`, a removal's requests for copies | A copy is not confirmed, so counts are too low | Unchanged: the repair shares this code |
| The checks of the heartbeat interval and of the own address | Fewer answers, of which a quorum or one is required | Unchanged |
| The release survey | It floods the overlay, and dials nobody | Unchanged |

**Not changed.** A timeout without a TCP connection still starts the backoff: on a full link SYNs are lost too.

**Cost.** During a survey, the asked peer's other requests are exempt too. A removal or `model set` takes one more request timeout per step for dead boxes across a thin link.

**Test.** `tests/simulation/test_deferred_dials.py`.
