# A large minority that grows slowly (open)

- **Found by** a computation for least squares: 4 of 10 peers whose steps grow by 5% per round enlarge the error, and with it the others' norms and the median. The error grows 7e8-fold, and nothing is clipped.
- **Cause.** At equilibrium, k faulty peers of n need only (n - k) / k times the others' norm, here 1.5. The [rule for such minorities](faulty-updates.md) starts at 2.
- **Attempt.** A lower ratio. The cells are the largest error relative to the first, and the clipped updates of honest fleets: 3 to 20 peers, log-normal norms with a sigma of 0.3 or 0.6, a 1,000-fold warm-up by 5% or 20% per round.

| ratio | 4 of 10 | the same, with a sigma of 0.3 in the honest steps | 5 of 11 | clipped, of 364,800 honest updates |
| --- | --- | --- | --- | --- |
| **2** | 7e8 | 7e8 | 9e8 | 3 |
| 1.4 | 9 | 7e8 | 9e8 | 177 |
| 1.2 | 9 | 7e8 | 9e8 | 2,594 |
| 1.05 | 9 | 12 | 12 | 12,796 |

  At 1.05, 4 of 10 still escape if they grow by 1% per round and the honest steps vary. Each ratio that helps clips ordinary updates, so it stays at 2.
- **Why no rule on sizes can do it.** An honest fleet in which 4 boxes take 1.5 times the step of the others, and which raises its learning rate by 5% per round, sends the same counts and norms in every round, and must not be limited.
  Directions do not settle it either: if the data of those 4 boxes drifts, honest least squares sends the very deltas of the faulty fleet.
- **Test.** `test_large_minority_that_grows_slowly_cannot_raise_the_limit_through_its_damage`, expected to fail.
