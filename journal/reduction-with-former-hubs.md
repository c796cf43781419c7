# A late batch lengthened the reduction

**Problem.** On 1,000 peers on separate machines at a period of 100 s, the step from the close to the announcement took 0.8 and 1.2 s, against 0.3 s in earlier runs. Each hub sent 15 to 50 messages meanwhile,
about one for each of its 13 chunks. So a batch had missed the previous round, and its chunks were on the former hubs. That is an inference: the records do not list the groups.
Three workers fetched them, in five round trips after a handshake, and their threads competed for the GIL.

**Change.** Up to 16 workers fetch at once, within the same bound of 48 partial sums in memory, and one computes at a time.

**Result,** simulated with 32 MB, 3 hubs and one late site, in the two rounds with a late batch: the slowest hub needs 0.32 and 0.34 s instead of 0.55 and 0.50.
The simulator charges no CPU time, so the gain of the single thread is not measured, and nothing was measured with real processes.

**Open.** The handshake with a former hub still follows the close, and the pacer reserves the raw size of each reply, although a rounded one has a twentieth of it.
