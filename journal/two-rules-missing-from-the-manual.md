# The manual misstated two rules of the arithmetic

**Found by** an independent test. In both cases the code is kept, and the manual is corrected.

- **A bool that all boxes flipped in late or clipped updates did not flip.** The formula scales such updates down, and the table below it spoke of a weighted majority. The formula is right: a late delta may repeat a change that newer updates have made, and a clipped update is suspect as a whole.
- **A running mean that went from 256 to -0.9 became 0.** A statistic without negative values is taken for a variance, whose deltas may have been rounded to bfloat16, and a negative variance gives NaN. The error is at most 1/256 of the previous value.
  No fix exists for stored fleets: the kinds do not tell a mean from a variance, and peers rebuild stored rounds from their deltas with this rule.
