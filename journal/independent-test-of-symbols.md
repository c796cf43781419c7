# Independent test of the symbols

The [erasure-code symbols](erasure-code.md) were tried as a new user would: real processes on one loaded machine, the `hubfleet` command and the client, with updates submitted throughout.
Each model that was read back was hashed, and compared with its record and with the hash that the fleet reported at its commit.

## What was tried

| scenario | result |
| --- | --- |
| 11 peers, 100 rounds written by 0.3.0, upgraded, 5 holders wiped | Symbols of all rounds within 10 s. 14 rounds lost every copy, and all 129 read back after `restore-round` |
| 12 peers, two minorities of 5 wiped 35 s apart, no operator | Find 1 |
| A read of a symbol file that hangs on one survivor | Find 2 |
| `restore-round` without a quorum, and with a paused survivor | Find 3 |
| `recover` from 12 peers to 4 | Find 4. The 4 rounds without a copy were restored |
| `recover` from 24 peers to 11, with 8 round numbers reused, then 5 more wiped; 2 runs | All 40 rounds read back |
| 5 of 12 boxes replaced, and the new ones not started | The margin falls from 3 to -2 with no wait, and the audit says so. It is back 5 s after their start |
| 3 of 11 disks low for 20 rounds | Rounds go on at a margin of 0. It is 3 again 4 s after the space is freed |
| 4 of 12 peers behind a shaped 3 Mbit/s link refresh 30 rounds of 400 kB | Rounds take 1.8 to 2.0 s, and 1.8 to 1.9 s without the refresh. The catch-up takes 2.6 s and 2.7 s. One run each |
| 11 peers with a 40 MB model restart without symbols | Complete after 30 s, while rounds commit. Peak memory rises from 244 to 294 MB to 304 to 365 MB |
| 13 peers, 21 wipes of a random 6, with 63 kills and pauses and 7 prunes | One wipe left 12 rounds without a copy. All 328 retained rounds read back, with no operator |

## Finds

1. **Two successive minorities destroyed a round, while `status` said healthy.** Wiped peers could not refresh a round without a copy, so they stayed without its symbols until an operator noticed.
   A warning would still depend on the operator. A peer whose refresh finds no copy now asks a random holder to restore the round, through the archive's paced queue. If every
   requester restored it, half of a fleet would download the model.
2. **One hung read delayed the audit past 45 s, and nothing reported it.** The symbols bypassed the round store's detection of a hung disk. They use it now: `status` names the
   error after 30 s, and the same audit takes 1.2 s.
3. **Without a quorum, `restore-round` waited its whole timeout for each round of a range,** since no peer copies a round then. The rounds now share one timeout without progress, and the error names the quorum.
4. **`recover` listed rounds that no survivor holds, and did not name `restore-round`.** It does now.

A round stays unreadable, and `status` does not name it, while none of its destroyed holders is started or replaced. It loses no symbols meanwhile, and the audit reports it.

## Duplicated mechanisms

The restoration had its own copy of the archive's write and verification, and the refresh its own loop over the holders. Both are deleted. These stay:

| mechanism | why the existing one does not fit |
| --- | --- |
| `FindEncoder` | The search for a model's holder needs the record, which in a large fleet can exceed the symbols |
| Ranges and the cache of encoded files | A model's chunks are verified by its manifest, and symbols have none. Without the cache, each range would encode the model again |
| The survey before a removal | One lowest count per peer would be shorter, but cannot tell a removal that uses up the margin from an unfinished refresh after an upgrade |

## The changed checks

The test that was expected to fail asserted that a holder remains. Its replacement destroys a largest minority, restores the round and compares the hashes, so it is stricter. The durability checker only gained conditions.
The simulator withholds prunes and further destruction only after the new fault, which earlier seeds do not draw. That exemption hides one real limit: a record that a prune keeps has 5 copies and no symbols.
