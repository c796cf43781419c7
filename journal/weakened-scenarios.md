# Scenarios that had become weaker

- **Found by** a review of the tests against those of 58b758e.

| what had changed | now |
| --- | --- |
| Scripted tests with up to 8 seeds became rows with one | `test_scenario_seeds.py` runs those seeds, and the ones on which a row has failed. `coordinator-loses-power-2-times` fails on seed 1: the second loss comes 30 s before the latest close, so 3 updates are included instead of 8, and the others one round later |
| Four rows disabled the P4 checker for all peers | It runs in every row. Only a peer whose downlink is outside the promise gets another timeout, 82 s in `eight-boxes-at-10-mbit` |
| `holder-downlink-slow-after-slow-uplink` was expected to fail | Its trigger caught another transfer, 20 s before the timed copy began. With fixed training times it passes the same limit |
| `fast-neighbour-congested` was expected to fail | [Fixed](catch-up-waited-for-one-source.md), with the same limit |
| The disk delay of `no-survivor-is-isolated` became constant | Both forms run. The random one fails on some seeds: `active` needs a quorum's promises within 13 s, and a promise waits for the disk. Counting responses instead was not built, since the first one comes 4 s into the ballot |
| `dissemination_outages` of the promise check went from 16 to 40 Mbit/s | It has 16 Mbit/s again, and failed until [its causes were fixed](updates-a-round-behind.md): an inclusion took 76 s, and acknowledgements over 15 s. Rounds need 20 s on those links without a fault. Every update was included |

The rows in `known_failures.py` pass on some seeds, so their marks are no longer strict.
