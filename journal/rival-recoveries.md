# Two recoveries were ordered by their round numbers

- **Found by** an independent test of `recover` on real processes.
- **How it showed.** A second recovery started from survivors that had missed the first, and so in a lower round.
  - A wiped member met a box of the first recovery, halted, and passed that proof on. Every member of the second recovery halted for good.
  - After a recovery from an old backup, the lost majority was denied but did not halt. It committed another model for the same round.
- **Cause.** A peer obeyed a signed recovery only if its first round was higher than that of the peer's own.
- **Fix.** A recovery carries the time of its signing, raised above that of the recovery before it, as key generations are. Peers compare that first. Recoveries of earlier releases have 0, and keep their order by round.
- **Safety.** The comparison only decides whether a peer halts, which withdraws its votes. What a peer adopts or votes for is unchanged, so the models in `spec/` are too.
- **Cost.** One field in the change, in wire protocol 7. Two recoveries that share no survivor are ordered by the operator's clock. No other evidence of their order exists.
- **Still open.** The wiped member itself halts, since its store knows only the first roster. Its halt no longer spreads.
- **Tests.** `tests/simulation/test_rival_recoveries.py`.
