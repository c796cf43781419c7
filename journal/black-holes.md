# Paths that drop only large packets

## Problem
A VPN with a wrong MTU and filtered ICMP passes small packets and drops full ones. The promise check of 0.2.1 showed that such a box
answers every roll call, and so stays hub, relay and second holder. I first only documented that.

A simulated black hole then showed that it broke promises. Of 30 scripted cases (five kinds of target, three directions, two staleness windows), 29 failed.
Acknowledged updates of intact peers expired (P3), and four cases committed nothing for 600 s (P5). All four dropped outbound packets.

## Options
| option | why not |
| --- | --- |
| Peers that lag leave the election | A box that only cannot send does not lag. It was added later, for [slow links](slow-links.md) |
| Senders accuse a hub | Each role needs a rule of its own, and a hole between two sites has no faulty peer |
| Pad the heartbeats, as IS-IS pads its hellos | A site's 36 links with 1.5 KB a minute each way would double its idle traffic |
| Keep using small packets on that path | It would hide the fault. The kernel offers that as `tcp_mtu_probing` |
| **Chosen:** detect the path, and cut it | Failover, detours and monitoring already handle a cut path |

## What failed
| version | result |
| --- | --- |
| After a stall, dial again and send 9,000 bytes each way | Passed all 30 cases and 200 random seeds, and I took it as done |
| The same with OpenSSL 3.6 (real processes) | No detection. The post-quantum handshake needs full packets itself, so the peer looked dead |
| The same on a 128 kbit/s link, and with 1,000 peers short of CPU (real) | False detections; 45 in the latter. The slow peer stayed isolated for good, since the probes filled its link |
| No renewal of the verification by lost probes; 1,600 bytes (simulated) | 0 of 5 and 2 of 5 slow sites recovered after a repair |
| A control connection with an MSS of 536 | Detects with large handshakes too, and a slow link delays both connections. 1 of 6 slow sites recovered |
| 1,500 bytes, also sent on the control connection | 7 of 7 recovered in simulation, where handshakes are free. Real peers at 128 kbit/s with a 0.25 s heartbeat did not: diagnoses after dial timeouts filled the link |
| One such diagnosis per peer in 24 request timeouts, and none if the control connection is slow | Kept |

The stall is measured per connection, not per request. With 2 s rounds every request was cancelled before its timeout, and keepalives
in the working direction extended the others to 60 s.

Peers of 0.2.1 close a connection at an unknown message, so support is announced by ALPN.

## Left as it is
- Rounds that close during the 10 to 20 s of a detection can be empty.
- The simulator takes a black hole for a cut, so it requires P3 and P4 of the affected peer only after the repair.

## Other defects that the new fault exposed
3 of 500 random seeds with black holes failed, all on older defects. Each now has a scripted test.

| seed | violation | cause |
| --- | --- | --- |
| 3001196 | P4: an isolated peer reported round 2 after round 3 | Its latest model was damaged in `archive/`, which a start did not verify, before the state file named that round |
| 3001444 | An intact peer was fenced | It crashed after deleting the model of an old vote, and before the state file forgot that vote |
| 3001451 | P4: no catch-up through a newly added member | Only members of the last roll call searched, and the round that enrols a member cannot list it |

## Detection on a long path
An independent test measured 16 s at a round trip of 0.5 s. The 9 probes on the control connection followed 4 pauses of 1.25 s, so their round trips added to the 5 s. They now lie inside that time.
At 0.3 s the detection meets the test's 12 s, which include the request's own dial. At 0.5 s it takes 10.6 to over 12 s, and 4 of 14 seeds miss (simulated, `test_black_hole_is_detected_in_about_10_seconds`).
With 5 probes in place of 9 it was no faster. Their number is what protects a process that is short of CPU from a false detection, so it stays.
