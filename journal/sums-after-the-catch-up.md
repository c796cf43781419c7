# A restarted relay catches up before it sums

## Problem
After a power loss of 32% of 4,000 peers on separate machines (`8b55f6ac`), the catch-up took 24.6 s. Seconds from the first runner's start, for 1,293 boxes:

| milestone | 50% | 90% | 99% | last | median CPU, s |
| --- | --- | --- | --- | --- | --- |
| started | 1.9 | 2.9 | 4.1 | 4.3 | |
| has the first missed delta | 5.9 | 8.5 | 10.6 | 11.3 | 1.0 |
| holds that round | 9.0 | 12.1 | 14.6 | 19.5 | 1.7 |
| holds the second, which the figure counts | 11.6 | 15.0 | 16.7 | 22.7 | 2.1 |

The last two rows lack one machine, which started last, skipped to the third round, and held it after 14.1 to 22.6 s. The figure's clock starts about 2 s before this one.

**A tail sets the figure, and it is CPU.** The machines were saturated. On the last one, two boxes held the second round after 21.9 and 22.7 s, with 4.6 and 5.2 s of CPU, and 28 of the other 30 by 17.2 s, with 1.7 to 2.5 s.
I infer that the busy boxes were relays that summed the acknowledged updates on their disks: there are about as many, and such a sum decodes every input. It shares the GIL with the rebuild, which took 10 s instead of 3.

## Change
A batch with an update from before the start is computed once the peer has caught up, or 30 s after the start, and less for a model below 75 MB. The wait counts as progress, so the senders stay.
A peer that has missed no round waits only for its quorum read. Batches of updates that have arrived since the start do not wait.

**The cost:** those updates reach the hubs later by the rest of the catch-up, which can be one more round. Their owners train again only afterwards.

## Gain
**Real processes**, 21 peers on 5 cores of an overloaded machine, 80 MB, `compact`. A site of 9 is killed while its batch uploads, and returns two rounds later. Three alternating runs, with no external checker.

| until the site holds the second missed round | before | after |
| --- | --- | --- |
| CPU of its busiest box, s | 2.2, 1.7, 2.1 | 1.3, 1.3, 1.5 |
| time of its last box, s | 11.9, 7.2, 7.9 | 7.3, 7.1, 7.3 |

The time is within the noise, since the first run had more load from other programs. Separate machines have not run this change.

## Not done
A box needs 2.1 s of CPU without any sum: 1.0 s until the first delta, and 0.7 s to rebuild its chain and add that delta. On the slowest machines, with 4 boxes per core, the boxes without a sum also needed 17 to 21 s, so this change alone may not reach 20 s.

## Test
`test_restarted_relays_sum_their_stored_updates_after_the_catch_up_or_a_timeout` in `tests/simulation/test_idle_work.py`. Both cases fail without the change.
