# Proving ancestry, and ending a fork

## Problem

A peer that was more than two rounds behind took any snapshot with a higher round. On 5 real peers, one disk image was rolled back
while two peers were off. When those two returned from round 4, release 0.2.4 moved them to the other branch's round 7 without a log line.
Closer branches did no better: the next record was refused for its parent, and the link was dialled again for ever.

## The structure

To answer "is this record of round r your ancestor?" for any r, after pruning, somebody must keep a hash for every round. Only the last
option was built.

| option | why not |
| --- | --- |
| Fetch the records between, and follow the parents | 130 KB a round at 4,000 peers, or 13 GB for a year (computed), and `prune` deletes them |
| Ask the archive for the one record of round r | It fails after `prune` and with 5 lost holders, and a holder may be on the asker's branch |
| Skip pointers in each record | They reach only some rounds, and the steps between are records again |
| A Merkle mountain range | The proof is about 17 hashes, but its source needs every leaf, so the list must be copied anyway. It adds a tree and saves little |
| **The whole list on every peer, with its digest in each record** | Chosen. 16 bytes a round |

The list also lets the peer that is ahead check a neighbour's announcement with no request, and any peer check a record from the archive.

CPU time with 100,000 rounds, one process:

| | bytes | source | receiver |
| --- | --- | --- | --- |
| Skip 288 rounds | 4,608 | 0.005 ms | 0.03 ms |
| Skip all 100,000 | 1,599,984, in 7 pages | 2.8 ms | 4.7 ms |

One digest over the flat list took 0.30 ms per record, and grows with the history. Chained blocks of 256 hashes take 0.01 ms.
Full blocks have a file of their own, so the state file grows by at most 4 KB.

## Which side stops

"The peer whose proof fails stops" stops the majority whenever the returning minority has the longer branch, which breaks P5. Instead each
peer adds itself to its branch in a gossiped bitmap, and a branch votes once that is a quorum. A new poll would have shown the same, but a
poll can cross between the branches (see below), and the bitmap also gives `status` its names. If both branches have a quorum of their own
rosters, both stop.

With 151 simulated peers split 76 to 75, all reported the fork 0.3 s after the minority started, and the majority voted again after 0.8 s.
A stopped peer then sent 2.3 KB/s.

## The way out

The existing recovery would have removed the other side, and each box would have needed a new directory. A frozen quorum already ends every
branch, so nobody has to be removed (`spec/ancestry.pml`). A member whose ledger conflicts with a later signed recovery marks that in its
state, restarts inside its process, and moves the files aside before it opens the store. Rewinding a running peer was rejected: nearly every
part assumes that the ledger only advances. In the same simulation, all peers voted again 4.3 s after the command began.

The same rule removed a caveat: a wiped member that had followed a lost majority had to be wiped again.

## What went wrong

- **Polls crossed between the branches** (1 of 200 simulated seeds). A restarted peer of the majority answered the minority's poll over a link
  that the other end had already retired. It took that poll's result, and waited for ever for a round of the other branch. Echoes now count
  only over a live link, and a stopped peer starts no poll.
- **`get_round` returned the other branch's record** (at least 5 of 200), until the archive's requests named the branch.
- **A fork written by release 0.2.4** was found on real processes, but `recover` listed the minority as continuing, since neither side could
  look the other's round up in its list. The survey now also uses the gossiped bitmaps.
- A peer on another branch fetched a whole snapshot over each new link. Found by reading. The request now carries its record's hash.
- The test's rollback once had no effect. `mount -o loop` reuses the loop device of an image that another mount namespace keeps mounted, with
  its cache. That was reproduced with `unshare -m`, and each restore now gets a new file.

After the first two fixes, 200 seeds passed (`HUBFLEET_FORK_SEED_COUNT=200 pytest tests/simulation/test_forks.py`).

## Limits

- A round of store version 1 or 2 that was pruned has no hash on any reachable peer. Refusing to catch up
  would break P4 for every honest peer that was off during the upgrade, so the peer logged a warning and went on. It [now waits](crossing-branches.md), and
  `test_peer_without_a_fork_catches_up_from_a_round_that_an_older_release_has_pruned` is expected to fail.
- Votes are not signed, so a removed peer cannot prove a fork, and believing it would let a stolen box stop the fleet.
- Further ways between the branches were [closed later](crossing-branches.md).

## The audit's memory

`audit --all` kept every record, and two strings for each update. It now checks one record at a time, and keeps a table of peers by base round for
the staleness window. As a real process, against a stand-in API with 289 records of 4,000 updates, its peak fell from 748 MB to 79 MB.
