# Ordinary updates of a large fleet were limited

- **Found by** a computation with log-normal norms (sigma 1.2) and counts (sigma 2): among 4,000 ordinary updates, 27 to 36 per round were clipped and 30 to 54 capped. On 400 real peers, 6 of 10 rounds capped a count.
- **Cause.** 15 and 100 medians were measured on 10 peers. A long tail exceeds any fixed multiple once the fleet is large enough.
- **Fix.** The multiples widen with the median deviation, which a minority cannot raise in an even fleet. Values beyond the old multiples do not count for it, so a grossly faulty minority does not widen it either.
  The widening is at most a tenth of the fleet's size, which keeps one box's share what it is among 10 peers.
- **Result.** With new values of those distributions in each round, one update was limited in 19 of 300 rounds of 50 peers, 1 of 300 rounds of 400, and 2 of 40 rounds of 4,000. An unbounded distribution still reaches every finite limit.
- **Cost.** In a large, uneven fleet a mistake below 225 medians of the norm, or 10,000 of the count, can pass.
- **Test.** tests/unit/core/test_limits.py, which had allowed 2.5% of the ordinary updates to be limited, and now allows none.
