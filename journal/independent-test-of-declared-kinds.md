# Independent test of declared kinds and the bound on updates

## Method

[Declared kinds](declared-kinds.md), [`--max-update-norm`](max-update-norm.md) and the [return from a pruned round](unproven-rounds-set-aside.md) were tried as a new user would, for about
30 minutes on real processes, with release 0.3.0 beside them. Weights, factors and files were recomputed from what the clients had sent.

| tried | result |
| --- | --- |
| 14 PyTorch modules: lazy, scripted, compiled, hooks, spectral norm, quantization-aware, views | Finds 3 to 5 |
| 9 undeclared models with a variance and a late update | Find 1 |
| A perceptron with BatchNorm under a bound | Find 2 |
| 6 peers with ties, 16-bit tensors, and 8- or 32-bit batches, in 4 runs with 144 kills, pauses and changes of the bound | 494 rounds. All 2,394 acknowledged updates counted once, 714 of them late and 1,074 clipped. Every factor was right, and every tie equal |
| Least squares, with 2 of 5 boxes that grow by 5% for 200 rounds | The error reached 11,166 without a bound, and 1.48 with a bound of 2 |
| A bound below every norm, on 2 Mbit/s | Rounds took twice as long, and every update was included |
| A Flower list with a tie and no counters, and a late box | The variance stayed positive and the tie equal in 52 rounds |
| `members add`, `members replace`, a wipe and `recover`; the upgrade of a fleet of 0.3.0 | Every box had the same kinds |
| 8 fleets of release 0.2.4 with a returning box, 4 of them forked | From a pruned round it caught up within 7 s, and kept all 14 files. From a retained one it reported the fork. Find 6 |
| 6,000 random models | The rule for fleets of 0.2.4 gives the lists of release 0.3.0 |

## Finds

| | find | state |
| --- | --- | --- |
| 1 | 7 of 9 undeclared variances became -0.17. Release 0.3.0 gave 0.05 | [Fixed](declared-kinds.md#without-a-declaration) |
| 2 | BatchNorm's variances made a bound of 5 scale steps of 0.96 by 0.0007, and the accuracy stayed at chance | [Fixed](max-update-norm.md#statistics-in-the-norm) |
| 3 | A trainer with a lazy module failed at every start. Release 0.3.0 trained it | Fixed |
| 4 | A `state_dict` hook that renames and detaches its entries made every parameter a statistic, which misses late updates | Fixed |
| 5 | A target network that starts as `target.data = online.data` is declared as tied, and its updates are refused once it separates | Kept: round 0 equals that of a real tie, and a restarted trainer loads both tensors into one storage. The error names the cause |
| 6 | The pending update of a box from a pruned, forked round of 0.2.4 is included | Kept and documented: the box cannot tell this from an ordinary absence |

## Changed checks

- The 13 new cases of pruned rounds, the mask, the transposed view and the old command's directory fail on release 0.3.0. The others need options that it lacks.
- The tests of nameless variances had been limited to fleets of 0.2.4, or deleted. They apply to every fleet again. Those that guess a tie with a named tensor belong to a deleted rule,
  and so does the one for a variance in the position of a BatchNorm's bias.
- The deleted tests of pruned rounds of 0.2.4 asserted that their records are kept, or the fork and the wait that followed from that. Their replacements compare the kept files byte for byte, also across a power loss.
- The expected failures of the adaptive limits now assert the bound, and that the failure remains without it.
