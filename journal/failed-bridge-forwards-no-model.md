# A peer with a failed disk forwarded no model

**Found by** an independent test of consensus, with two sites that reach each other only through one peer.

**How it showed.** Once that peer's disk failed, hung or filled, the peers behind it got no further round. If the quorum needed them, nothing committed.

**Cause.** Chunks came only from the disks and buffers of neighbours, and from hubs that could be dialled.

**Fix.** A stalled download asks the hubs through other peers. If no neighbour has offered a missing chunk of a proposed or committed model for a failure timeout, the peer polls
the advert of one voter after another, also through other peers, and uses it like a neighbour's. So the site still imports the model once.

| other call that is not forwarded | why it stays so |
| --- | --- |
| `GetMembers` to a hub | It is the direct check of a hub whose forwarded response is late. Without an answer, the successor collects the batches again. |
| `ReportStart` of `hubfleet start` | Routes follow a coordinator's heartbeats, and the command names the peers that it cannot reach. |

**Cost.** Behind such a peer, each round arrives about one failure timeout later.

**Tests.** `test_failed_bridge.py`.
