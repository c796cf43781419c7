# No copied or re-imaged directory votes by itself

## Problem
Release 0.3.0 had six open bugs with one cause: a file that anyone can copy granted a vote.

| file | what it granted | bug |
| --- | --- | --- |
| The unused `data/` from `init` | A founding, at any time | A re-imaged first roster [founded the fleet again](second-founding.md). The rule that a branch must outnumber unknown peers limited the damage, and failed with a lagging member and with [a reused id](second-founding-with-a-reused-id.md) |
| A state file after `prepare-move` | A vote without a fence | Second copies of a quorum forked. The exceptions that let a moved majority start [stalled with a wiped member](move-with-an-unstarted-member.md) |
| The unused `data/` from `recover --inventory` | A vote once most survivors vouched | The new peers [waited for particular survivors](new-peers-need-every-survivor.md) |

Each journal entry ends with two cases that have the same files and messages. So no further rule on the peers could help: the difference must come from a clock or from the operator.

## Options
| option | result |
| --- | --- |
| Every new fleet needs `hubfleet start` | Not built. It is safe, but every script that runs `init` and then `run` would stall |
| **Chosen:** a fleet founds itself only within 24 hours of `init` | Scripts keep working. A re-image on the first day stays an assumption |
| Each peer checks only its own clock before it claims its store | Not built. The others would claim and count as intact. An `expired` answer keeps all stores unused, and lets `status` name the box |
| The new peers of a recovery get a window too | Not built. They can be a quorum without any survivor, so a re-image forks although no survivor has lost its disk (`NEW_PEERS_FOUND`) |
| An empty `data/` on every box leads to `recover` | Not built. It would spend round 1 on a recovery of nothing |
| **Chosen:** `start` claims empty stores if every member answers | With a mere quorum, the model forks (`EMPTY_QUORUM_FOUNDS`), and deleting `data/` would no longer be the safe way to re-image |
| **Chosen:** a moved directory is a copy | A moved minority is fenced for a round, and a moved majority needs `recover` |

The admin directory records the highest epoch in which it has seen a commit, and `start` refuses that epoch. It sees one only when a command changes the fleet,
or when `start` is repeated. A fleet that has outgrown its first roster has always run such a command.

Deleted with these: the moved kind of store, the candidates of the registry, the mount lookup that recognized the source of a move, the sponsors, the outnumbering rule and `spec/moves.pml`.

## What went wrong on the way
- **The wrong branch went on.** Without the outnumbering rule, both branches of a second founding should stop. In the simulator only the real fleet did: once outvoted, it refused its ledger
  to every peer behind the fork, also to a founder that only wanted to verify an unknown peer before the gossip. A request for a comparison is now exempt.
- **The sibling rule was not enough.** It fenced a store that met another incarnation of the same number, and existed for moved stores. I expected it to also cover a copy whose fence a recovery has ended.
  With that step in `spec/stores.pml`, spin found a forgotten vote in 22,802 states. The simulator showed the same: such a store is set aside before its registration, a replacement votes, and the first returns as a voter.
  Now a store that restarts in that state is fenced if the quorum has seen a later round. A replacement is fenced until such a round, so this covers every sibling, and that rule is deleted too.
  It did not cover an original that returns, and gives a promise, before any vote has followed the recovery. The [independent test](independent-test-of-founding.md) closed that.
- **Fencing every such restart** was considered first. A power loss just after the recovery of a moved fleet would then need a second recovery.

## The first start of a copy
A copy synced its whole archive before it listened, since the operator may delete the source once it votes. Only the vote needs that.
Simulated, with 300 rounds and 0.25 s per disk operation, one run each:

| seconds until the moved peer | 0.3.0, prepared | now |
| --- | --- | --- |
| reports the latest round | 80.9 | 4.5 |
| votes | 80.9 | 79.9 |

## Checks
`spec/founding.pml` has no violation in 2.6 to 14.4 million states per configuration. A search with 2 survivors and 2 new peers took 29.5 million, and is not in the test suite.
`tests/compatibility/test_moved_fleets.py` opens prepared, moved and unused directories that release 0.3.0 wrote.
