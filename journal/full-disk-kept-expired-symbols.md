# A disk without free space kept the symbols of expired models

- **Found by** an independent test of [the symbols of records](retention-lost-records.md), on 11 real processes. No release had it.
- **How it showed.** Another program filled one box's disk, and the box handed over its archive copies. After `members update --keep-rounds 3` it still had 31 symbol files, no free byte, and round 33 of 45. Before that change it had freed 10 MB and voted again.
- **Cause.** A round's symbol file was deleted only after the segment with its record's symbols was durable. Writing the segment needs space, and those files were all that the box could delete.

## The fix

If the segment finds no space, the peer deletes the oldest of those files and tries again. The records' symbols stay in memory meanwhile, so the first write that succeeds has them all. Any other error still keeps the files.

| option | why not |
| --- | --- |
| Delete all files at the first failure | A crash would lose up to 256 records' symbols, where one file usually makes enough space |
| Cut the model's symbols out in place | Each symbol has columns of both, and a torn write would lose both |

**Cost.** If the peer crashes in between, or another program takes the freed space, it lacks those records' symbols until the refresh. A disk below its reserve stores no symbols anyway, and the audit's margin shows it.

**Elsewhere.** Truncating a [surplus](round-of-a-bare-quorum.md) also writes before it deletes. That stays, since the file may be the last that decodes a retained model; an expiry or a prune now frees it on any disk.

**Tests.** `tests/simulation/test_expiry_on_a_full_disk.py`. The durability checker allows one such deletion for each write of a segment that has found no space. At first it exempted every host that had ever lacked space, which a review narrowed.
