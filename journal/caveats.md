# The caveats of release 0.2.4

The README, `docs/guarantees.md` and `docs/training.md` stated cases that lose data or give a wrong result under default settings. A stated
fault is still a fault, so each was either fixed or shown to be beyond any protocol. Caveats that cost only time are not listed.

## Fixed

| caveat | entry |
| --- | --- |
| An update of outlying size is rejected, a new class included | [faulty-updates.md](faulty-updates.md) |
| A wrong sum of plausible size is applied | [checked-sums.md](checked-sums.md) |
| A mean below half the spacing of a 16-bit tensor changes nothing | [sixteen-bit-rounding.md](sixteen-bit-rounding.md) |
| Never write to the stable path | [stable-path.md](stable-path.md) |
| Only the submitting peer replaces a lost copy. A copy on a removed peer counts as destroyed | [update-durability.md](update-durability.md) |
| After a power loss, a trainer's update can supersede the one that it produces again | [update-durability.md](update-durability.md) |
| Removing all holders of a round while they are off loses it | [update-durability.md](update-durability.md) |
| A flipped bit in a large archive can go unnoticed for long | [archive-repair.md](archive-repair.md) |
| Hard-link backups, copies on overlayfs and copies after `prepare-move` look like a reboot. A directory must run in one place | [restores.md](restores.md) |
| The `data/` that `init` wrote must not be used twice | [founding.md](founding.md) |
| A fork that no scrape caught raises no alert | [ancestry.md](ancestry.md) |

## Beyond any protocol

| caveat | why |
| --- | --- |
| All copies of a round, or both of an update, are destroyed before a new one is made | No information is left. More copies move the threshold, and waiting for a copy in another site would deny every acknowledgement to a cut-off site |
| A block-level rollback, a cloned disk image or a disk that drops synced writes | The peer's disk is bit for bit one that a reboot could have left. If no reachable peer knows of the lost vote, every observer sees a legal run, in which the fleet must commit. Rule S11 exposes the fork at the first contact |
| A majority's disks are lost | The survivors cannot tell that from a partition, in which the majority may go on committing. Only an operator can know |
| A wiped peer acknowledges other content for the same base round | It has forgotten the first, and both holders of that may be cut off. One of the two is reported as `superseded` |
| An update expires | The staleness window is the contract, and counts rounds because agreement uses no clock. Each expiry is now reported |
| A wrong update of ordinary size is averaged in | The fleet has no data of its own, so such an update equals an honest one from other data |
| A peer that lies | Tolerating that needs quorums of two thirds, and P5 promises progress with a majority |

8-bit batches lose precision too, but are off by default.
