# A relay's own update goes to the next relay

## Problem
In a run of 4,000 peers on 125 machines (`8b55f6ac`), 8 of 18 rounds waited for one site of 63 or 66 boxes, half of which were on a machine with 25 to 50% of its time stolen.
The counters of that site, from the hand-in until the delta's announcement:

| round | the root hands in, s | its batch is at the hubs, s | its CPU, s | its run queue, s | CPU of the busiest other relay, s |
| --- | --- | --- | --- | --- | --- |
| 3 | 5.1 | 13.0 | 6.4 | 1.2 | 4.7 |
| 11 | 1.8 | 12.1 | 6.5 | 5.4 | 4.5 |
| 13 | 0.9 | 13.3 | 6.7 | 6.1 | 3.8 |
| 15 | 4.9 | 13.3 | 5.3 | 3.5 | 3.3 |

The root computed or was runnable throughout, for the last seconds on a machine that was mostly idle. In rounds 13 and 15, the last acknowledgements were those of relays, whose second copy was on the root.
It verified 8 updates and up to 8 batches on one thread, and each other relay 8 updates. On even machines, the roots of such sites used 3.3 to 5 s, and their relays 2 to 3 s.

## Change
A relay copies its own update to the next relay in the tree's order, as the root always did, and only the last relay to its parent. Up to 73 boxes, no peer has more than 9 inputs, where the root had 16.
The number of copies and roundings and the depth are the same. Sites of up to 17 boxes have one relay below the root, and are unchanged. The parent stays among the likely replicas, so a search finds the copies of earlier versions.

## Gain
**Real processes** on 10 cores of an overloaded machine, 80 MB, `compact`, the fleet of `experiments/relay_fleet.py 1x66@500,2x2@500 --hub-count 2`. Three alternating runs, each the mean of three rounds.
The peers verify every sum against the updates' checksums, and no external checker ran.

| | before | after |
| --- | --- | --- |
| the root's CPU until the announcement, s | 3.03, 2.74, 2.68 | 2.04, 2.01, 2.07 |
| the close, s | 10.75, 7.35, 10.65 | 8.33, 8.97, 7.74 |

The root's CPU falls by 28%, to about that of another relay. The close is within the noise: here all boxes share saturated cores, so their total sets it, and that is unchanged.

## Other options
| option | why not |
| --- | --- |
| A fan-in of 4 | It doubles the roundings, and adds a level |
| Counting 2% as the last few | It would leave out these sites in every other round |
| A root on a fast machine | All peers must agree on the tree, and no record has the machines' speeds |
| Acknowledgements before the sum | The root needs the sum as well, so the site would end no sooner |

## Open
In those rounds the root also sent 750 to 940 messages instead of 550. I infer further batches of relays that flushed early, or speculative sums that were cancelled. A cancelled sum has freed its codes, so its successor decodes them again. No milestone shows either.

## Tests
`tests/unit/core/test_site_tree.py` counts the inputs. `tests/simulation/test_relay_updates.py` does so in a fleet, and stops the root or a relay just before the hand-in.
