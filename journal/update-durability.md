# Keeping an acknowledged update

## Problem
Release 0.2.4 lost acknowledged updates in four ways, each reproduced on real processes:

- Only the owner replaced a lost copy. An owner and its second holder that died a minute apart lost the update.
- `members remove --site` locked out both copies, without a word.
- After a failed fsync and a restart, a peer confirmed a file that was not on disk.
- An expired update was deleted silently, and each question about it fetched every record of the window.

Simulated figures below use 80 MB, default settings, one site with a 10 Mbit/s uplink and three sites of 4 at 1,000 Mbit/s. Each is one run.

## A lone holder
| option | verdict |
| --- | --- |
| Every holder runs the owner's loop: offer to a holder each heartbeat, and leave one that makes no progress | Rejected without a run. Each copy would make another, and each abandoned holder would start a chain of its own. |
| A holder whose offers stop asks the owner and its last partner, and copies only if nobody confirms a copy | Chosen. It sends nothing while the owner runs. |

All holders try the same peers in the same order: the owner's relays, the rest of its site, then fast peers by a hash of the key. Two holders
that restart and forget each other therefore meet again, and `GET /v1/updates/ID` knows where to look. On real processes, three holders were killed in turn and the last
two restarted together, and exactly two copies existed after each step.

The second copy existed 9.2 s after the owner was killed (simulated, a site of 3). With no other peer left in the site it took 168 s, since the
survivor's own update and the site's batch needed the same uplink. In a second such run the round committed first, after 122 s.

### Both copies in one site
A site that is destroyed between the 202 and its upload still loses its updates. A copy in another site before the 202 costs one model per box on the
uplink: 64 s each at 10 Mbit/s, so 832 s a round for a site of 13 boxes, against a period of 300 s (computed). The site's batch is
the least that can leave it, and it leaves as early as the round allows. An isolated site could also acknowledge nothing.

## Removing peers
A leaving peer stops acknowledging, and has each held update copied to two staying peers. Only the first copy crosses its uplink.

- **Refusing new updates, or accepting them with a remote copy.** With the second, the hand-over has no end under load, and a refused
  command would cost a site its uplink for the 12 rounds in which the change stays valid. A 503 is already safe to retry.
- **When the drain ends.** A timeout alone is wrong: the open round can commit the change minutes after the command was interrupted. So the lease ends with
  the round that is open when it lapses, and a marker file carries it across a restart.
- **Copies can be slower than the round.** I first copied always. The copies then took the uplink from the site's batch:

| removal of the slow site (simulated) | release 0.2.4 | always copying | copying, or waiting for the round if that is faster |
| --- | --- | --- | --- |
| 3 boxes, 15 s after a commit | 6 s, 0 of 3 included | 234 s, 3 of 3, 3.6 models sent | copies, as on the left |
| 8 boxes, 15 s after a commit | 6 s, 0 of 8 | 564 s, 8 of 8, 8.8 models sent | 212 s, 8 of 8, 0.9 models sent |
| 8 boxes, batch already uploaded | 6 s, 8 of 8 | 77 s, 8 of 8, 1.2 models sent | 77 s, 8 of 8, none sent |

### Boxes that are off
Two isolated boxes can acknowledge an update of which nobody else knows. A warning would come after the loss, so the command refuses whenever two
leaving peers do not answer. One dead box is never refused for its updates, since the other copy stays. [removal-checks.md](removal-checks.md) covers a pair that is
removed one by one, and boxes that have been off for long.

The first rule tried to spare the operator that option. It refused only for peers that a record listed as started, that had contributed
inside the staleness window, and whose partner was in their site. The simulator lost updates through it, and through a drained
peer that took a copy from a leaving owner which the drain had not reached (see [simulator.md](simulator.md)). Any pair that is cut
off together can acknowledge, so the rule now asks only whether an owner is registered as started, and no other peer acknowledges.

The accepted loss is in the signed change, so the log of changes already says which rounds were given up, and the roster needs no field. An
accepted round is excused later only while it has no copy. A list that names a round which is not lost is refused, or `0-999999` would disable the check for good.

### The other commands
| command | finding |
| --- | --- |
| `members update --max-staleness` | Expired deferred updates. It now asks every peer for its held keys, and refuses. It also refuses while two peers are off, whatever the age of their updates, since they get less time to return. |
| `--skip-hand-over` | Skipped the check too. The leaving peers now count as unreachable. |
| `export` | Replaced any file. It now replaces only the model of a stored round, so that a periodic export to one path still works. |
| `members update` of a site or address, `certificates renew` | Delete nothing. A key is revoked only after its successor is stored, and old signatures on updates stay valid. |
| `init`, `cluster up --directory`, the directory of `members replace` | Already refused, resumed or retired. |

## A failed fsync
Linux reports a writeback error once, and marks the pages clean. The file had its final name by then, and the next start synced it again, which succeeded.

| option | verdict |
| --- | --- |
| Remove the file after the error | Misses a process that is killed before it sees the error. |
| Write every file again at each start | Correct, but a relay writes up to 800 MB before it starts. Kept for files of store versions 1 and 2. |
| Give the final name only after the fsync | Chosen. Models, records, the state file and credentials were already written this way. |

The simulator then found a reused spare file whose last byte was still lost from an earlier failure (1 of 50 seeds; none of 120 after the fix). Only synced files are reused now.

A failed fsync of a directory is retried. I assume that the file system does not drop a metadata change and carry on, as a journalling one aborts instead. I did not test that on a device.
The kernel can also forget an error if it evicts the inode between a write and the fsync. The digests expose that copy when it is read, and the other holder replaces it.

### Superseded after a power loss
A trainer's update travelled during its own fsync, so after a power loss it could supersede the acknowledged one that the trainer produced next. That gained
3.55, 3.84, 3.21 s against 3.63, 3.59, 3.78 s with 500 peers on one disk ([round-speed.md](round-speed.md)). It is removed, and I did not time the rounds again.
A wiped peer can still acknowledge a second update for a key. Only a quorum could know of the first, and a 202 needs none. One of the two is included.

## Expiry
No record lists an expired update, and no coordinator could list one that it never heard of. So its holders report it. A file that leaves the window stays until the
outcome is known and logged. A holder that skipped rounds looks it up, since the other copy may have been included. The alert uses a gauge, because
`increase()` misses a counter that rises between a restart and the first scrape.

| finding the outcome, 4,000 updates in each of 289 records (computed) | first question | later ones |
| --- | --- | --- |
| Fetch the records; the cache holds 10 | 30 MB | 30 MB |
| Put the keys of the expiring base round into each record | 104 KB | 0 |
| Ask a holder for each record's bitmap of keys, and cache those | 146 KB, and 285 KB of memory | 0 |

The second changes the record, and the third would still be needed for older records, so only the third was built.
