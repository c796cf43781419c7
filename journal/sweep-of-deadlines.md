# A sweep of fleets without a warning, for promises P4 and P5

`python -m simulator deadlines` replaces `experiments/thin_site_sweep.py`, which had one slow site, one kind of outage, no operator and no long round trip. All figures are simulated, and every frame and handshake takes link time.

| dimension | values |
| --- | --- |
| Slow sites | One minority of 1 to 13 peers, one majority, or three to four of which a quorum needs some |
| Links | Uplinks of 0.128 to 20 Mbit/s, downlinks of 1, 4 or 10 times that, round trips of 10, 70 or 600 ms |
| Model | Up to 80 MB, in both precisions. Three quarters of the draws need 15 to 45 s, so many are near the warning |
| Settings | The defaults in half of the fleets; otherwise periods of 0 to 400 s and timeouts of 5 to 500 s |
| Outage | The slowest site is cut off, paused or loses power; the fastest minority loses power; all peers do, and a minority may stay off. Half of the returns are shortly before a commit |
| Commands | Up to 6 of `pin`, `config set`, `model set` with a round or a file, `pause`, `members add` and `members remove`, from 30 s before the return, through the slowest site or beside it |

A fleet is redrawn until `iterate_warnings` is silent, and a change of the members is skipped if it would warn. All checkers run. A command may take 600 s, its default timeout, instead of the 90 s of the other runs:
the hand-over of a removal sends whole models over these links.
