# Three rules that `spec/` lacked

**Found by** a review of the changes to voting and fencing. No search found a bug.

| rule | decision |
| --- | --- |
| [The priorities of changes](key-blocked-its-revocation.md) | `priorities.py` runs `hubfleet.ledger.change` itself, in 5,844 states. A Promela copy would have checked a transcription of `ChangeBase`, which is where a mistake would be. Displacing an unproposed change only picks a ballot's own value, which is free in `commit.pml` |
| [A survivor's damaged round](recovery-left-survivors-fenced.md) | `epochs.pml` has a lost round and a start, in 445,039 states. The mutation `START_FENCES_SURVIVOR` is the original bug. The other configurations keep their state counts |
| [Votes are gossiped](../docs/internals.md#safety-rules) once a coordinator has stepped down after its proposal | Already covered |

**Why the gossip needs no new transition.** It changes only when a peer sends the votes that it has, and those are durable and of one (round, ballot, record). `commit.pml` has no delivery of votes at all:
`count_vote` counts each when it is cast, even if it is lost, and `CAN_ADOPT` lets any peer adopt the record at any later time, whatever became of the coordinator or of higher ballots.
So every schedule of gossip is one of its executions. Whether the gossip comes soon enough is liveness, which only the simulator checks.
