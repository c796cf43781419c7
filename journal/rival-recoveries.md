# Two recoveries were ordered by their round numbers

- **Found by** an independent test of `recover` on real processes.
- **How it showed.** A second recovery started from survivors that had missed the first, and so in a lower round.
  - A wiped member met a box of the first recovery, halted, and passed that proof on. Every member of the second recovery halted for good.
  - After a recovery from an old backup, the lost majority was denied but did not halt. It committed another model for the same round.
- **Cause.** A peer obeyed a signed recovery only if its first round was higher than that of the peer's own.
- **Fix.** A recovery carries the time of its signing, raised above that of the recovery before it, as key generations are. Peers compare that first. Recoveries of earlier releases have 0, and keep their order by round.
- **Safety.** The comparison only decides whether a peer halts, which withdraws its votes. What a peer adopts or votes for is unchanged, so the models in `spec/` are too.
- **Cost.** One field in the change, in wire protocol 7. Two recoveries that share no survivor are ordered by the operator's clock. No other evidence of their order exists.
- **Regression.** The rank was at first trusted also in the proof of a peer outside the roster. In an independent test, the new box of an abandoned recovery then halted the later one for good, after a wrong clock or two recoveries by an earlier release. Such a proof now counts only if it includes the receiver's own recovery.
- **Second regression.** After a wrong clock, a wiped member still passed the abandoned proof on. And the new box of a mistaken recovery by removed peers halted the healthy fleet. A peer now ignores a recovery whose survivors it has all removed, unless a member shows it and it continues the peer's timeline. It also ignores the recoveries after such a one, since a second recovery of that side halted a newly enrolled member (`test_recovery_that_continues_one_by_removed_peers_halts_no_later_member`).
- **Still open.** So an earlier recovery that reaches only a new member of the later one goes on committing: its peers cannot tell that case from the wrong clock. The wiped member itself halts, since its store knows only the first roster. Its halt no longer spreads.
- **Tests.** `tests/simulation/test_rival_recoveries.py`, `test_new_peer_of_an_abandoned_recovery_with_a_higher_rank_does_not_halt_the_fleet`, `test_new_peer_of_a_recovery_by_removed_peers_does_not_halt_the_fleet` and `test_earlier_recovery_halts_through_a_new_peer_of_a_later_one`.
