# Recognizing file-level restores

## Problem
The state file contains its own inode number and generation, and each write makes a new inode, so a copy does not match.
On real processes, release 0.2.4 still made a voter of each of these:

| restore | why it passed |
| --- | --- |
| A `cp -al` backup moved back, or only its state file linked back | The old inode still matches itself. |
| An old state file that receives its former inode number on overlayfs | That has no generations. On ext4, 200 writes used 2 inode numbers. |
| The original directory moved back, after the peer has run on a copy | Nothing in it has changed. |
| A copy taken after `prepare-move` | It is the same as the one that was moved. |
| A copy that runs beside the original | Its fence ends, and both vote under one id. |

A false fence is as bad: one that hits every box stops the fleet. Taking a backup, `chown`, `chmod` and a reboot must pass.

## Evidence on the disk
| option | result |
| --- | --- |
| `st_ctime` or the link count | `cp -al`, `chown` and a relabel change them, so taking a backup would fence. |
| The identity of `data/` | It misses a single file that is linked back, and overlayfs does not keep the inode numbers of directories. |
| Write the state in place | A hard link then never holds an old version, but `cp` over the file passes, and a torn write needs two slots. |
| Truncate the replaced inode through an open descriptor | A crash after the rename leaves that inode valid for ever, and `recover` loses the backup's ledger. |
| **Chosen:** keep a second name for the replaced inode, and mark it if it is shared | The next write finishes an interrupted one. The mark overwrites 8 bytes of the checksum, so it needs no space and the content stays readable. |
| **Chosen:** also set the extended attribute `user.hubfleet.replaced` on that inode | A `cp -r` backup of the same version, written over the hard-link backup, erased the mark in the content. `cp` keeps the attribute. `cp -a` would restore a mode or `st_mtime`. The mark stays for file systems without attributes. It adds one fsync to the last row below, which was measured without it. |
| **Chosen:** the `statx` birth time where there is no generation | No copy can set it. An identity without one, from store version 2, is compared without it. |

Only the chosen ones were built. Median milliseconds per write of a 4 KB state on ext4, on a loaded shared VM, in 3 runs of
200 interleaved writes:

| write | fsyncs | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| 0.2.4 | 2 | 1.25 | 1.26 | 0.84 |
| now | 2 | 1.39 | 1.42 | 0.94 |
| now, the first after a hard-link backup | 5 | 2.01 | 2.05 | 1.36 |

## Evidence in the fleet
The last three restores leave nothing on the disk, so the [registry](founding.md) also has an **incarnation** per peer. A store
that was missing, damaged, copied or moved draws a higher one, and a quorum saves it before that store votes. A store that
meets a higher incarnation of its own peer is fenced. So is a running one, which hears it in the poll or over any new link.

- A directory from `prepare-move` counts for no quorum until it has drawn its incarnation, like an unused one. Otherwise
  the old copy and two peers that missed the move are a quorum of 5 (`MOVED_STORE_IS_INTACT`). The price is that a move
  needs a quorum of the other peers, or all peers. A directory that 0.2.4 prepared starts as it did.
- Of two running copies the later one wins. The displaced one draws again only after a record shows the peer as absent, or
  the two would displace each other without end.
- A peer whose state file vanishes while it runs draws a new incarnation too, since it cannot mark that file.
- The registry has an incarnation only for peers that needed one. One for every start would also expose a block-level
  snapshot from before the last restart, but each poll would carry 4,000 entries, and each restart would make every peer
  write. It was not built.

## What no protocol can do
- A block-level snapshot restores the inode with its content. If no reachable peer knows of the forgotten vote, the peer
  and the fleet see exactly a reboot. The same holds for two running clones of one disk image, which share an incarnation.
- An original that is moved back is intact by all local evidence. Until it reaches a peer that knows the newer
  incarnation, it reports its own round as `isolated`. It cannot vote, since every quorum has such a peer.

## Hard-link backups of release 0.2.4
That release did not mark the state files that it replaced. On real processes, a `cp -al` backup taken under it and moved back after the upgrade voted at once.

| option | verdict |
| --- | --- |
| Every migrated store draws an incarnation | Each poll would carry 4,000 entries for good. A quorum of the other peers would have to answer first, so a bare majority could not upgrade. Not built. |
| Fence a store that is migrated after the fleet has committed a new round | It fences every box that was off during the upgrade. Not built. |
| **Chosen:** fence an old state file that is older than its directory | `cp -al` creates the directories, and a peer creates its state file inside an existing one. `st_ctime` must show the link, so a clock that was set back fences nothing. |

It misses a state file that is linked back alone.
