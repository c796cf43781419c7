# Hubs were also relays

## Problem
With 4,000 real peers and 80 MB, the last batch of a round usually came from a fast site with a hub. Where a box's relay was a hub, 35 of 124 acknowledgements stalled for over 4 s.
With any other relay on the same machine, 22 of 16,642 did. One of them usually closed the round, 3 to 5 s late.

## Options

| option | result |
| --- | --- |
| The site's tree skips the plan's hubs | Not built. Boxes hand in before the plan arrives, so they would disagree on the tree |
| The tree puts the gateways last, since hubs are gateways | Built (83478798) and removed. In a site of 9, three boxes would do all the relaying, which doubles their writes |
| **The election prefers the gateway that is last in that round's tree** | Chosen. The tree and the wear are unchanged. In 6 simulated rounds of sites of 7, no hub relayed, and that test fails without it |

Sites of up to six keep the seed's choice, which leaves the hubs of most seeded tests as they were. They are 2 of the reference fleet's 61 fast sites. A repeated election also uses the seed, so that it can choose another peer.

A box that has left its relay probes several others, and used to wait up to 5 s for all of them. It now takes those that have answered after a quarter of a heartbeat.
Neither change's gain in round time has been measured by itself.
