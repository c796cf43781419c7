# A peer from a pruned round of release 0.2.4 catches up

## Problem

Rounds of store versions 1 and 2 are in no list of hashes, so only their records show their branch. Release 0.3.0 therefore
[exempted those records from every prune](pruned-migrated-rounds.md). The exemption spread to the repair, the hand-over before a removal and
the survey of a recovery, and each of those had a bug of its own. It also could not help a box whose record an earlier release had already pruned: that box waited for good.

## Options

| option | result |
| --- | --- |
| Keep the records (0.3.0) | About 80 lines in seven modules, and the box above still waits |
| Abandon the rounds as after a recovery: fence, restart and move the files | Not built. The fence stalls a bare majority that needs this peer, and its acknowledged updates would move aside too |
| Adopt the ledger and let the prune delete the rounds | Release 0.2.4 did this. If the peer was on another branch, that branch's last copy goes unnoticed |
| **Hard-link the rounds into `data/abandoned/unproven/`, then adopt** | Chosen |

The links are durable before the ledger moves. They leave the store and its index unchanged, so a crash at any point fences nothing, and the ordinary
prune then removes the original names. No fence is needed, since the peer only skips forward, as after any absence.

## Costs

- A fork that lies wholly in pruned rounds of 0.2.4 is no longer reported. The peer logs a warning and keeps the files.
  Its pending update is then included, although its base may be of the other branch. Dropping it would lose an acknowledged update of every such peer that has not forked.
- The links keep the space of that peer's old rounds until an operator deletes the directory.
- On a file system without hard links the peer waits, with `is_ancestry_unproven`.
- A retained round without a reachable record still makes the peer wait. Its holders may only be off, or this peer may have the last copy. A prune of that round releases it.

The tests are in `tests/simulation/test_pruned_legacy_rounds.py`.
