# With `--keep-rounds`, a destroyed minority took old records with it

- **Found by** an independent test, on 11 real processes. The simulator had shown the same for a prune's kept records, and its fault had then been made to avoid both cases.
- **How it showed.** The 5 holders of the record of an expired round were wiped. The round, and every committed update in it, answered 503 for good. `audit --all` had reported a full margin, since it skipped expired rounds.
- **Cause.** One symbol file encodes a round's record and model, and it was deleted with the model. Every reader of the symbols took "pruned" to mean that nothing is left.

## The fix

Each symbol has the record's columns before the model's, so a peer cuts the record's symbols out of its own file, without traffic. They go into a *segment*, one file for 256 rounds, and the round's file is deleted once that is durable.
A peer that lacks them, such as every peer of an existing fleet with expired rounds, has a holder of the record encode them. That is the existing refresh with its pacing, and it restores a record that has no holder.

| option | why not |
| --- | --- |
| A record-only file for each round | A block and an inode for each round and peer: 430 MB and 105,000 inodes a year, in a fleet that set `--keep-rounds` to bound its disks |
| Encoding 256 records as one payload | Some peer must fetch all 256, and a record has no protection until its segment is complete |
| More copies of each record | Surviving any minority takes a copy on a majority: 100 kB per round and box at 4,000 peers |
| A backfill that fetches each record and encodes it locally | 100 kB for each round and peer, against about 1 kB |

## Every reader of the history

| reader | for a round with only a record |
| --- | --- |
| The refresh, the scrub, and the wait before a copy is deleted | Use the record's symbols |
| `restore-round` and the automatic restoration | Restore the record, also if the round expires during the attempt. See [the range](restore-range-stopped-at-an-expired-round.md) |
| `audit --all` | Counts the record's holders and its margin, including the margin of a prune's kept records |
| A removal | Waits for the record's margin. Its hand-over of copies already covered records |
| Repair, recovery, update outcomes, `rounds`, `updates` | Were right |
| `export` | See [its own bug](export-replaced-an-expired-round.md) |

A recovery leaves the segments in place, since moving one aside would drop the symbols of the rounds before the fork. Each read skips the entries that conflict with the ledger.

**A wrong first attempt.** A peer offered to encode a record that it had only in its cache. The wiped peers then got their symbols, so nobody asked for the restoration. `test_record_survives_successive_minorities_without_an_operator` found that.

## Cost

- By calculation, 0.4 to 0.8 kB per expired round on each peer, which is 40 to 85 MB a year at the default period. A start reads the segments in the background.
- Each expiry reads the round's symbol file once more, and rewrites one segment with two fsyncs, outside the round's data path.
- The backfill takes two requests per expired round and peer, and at most a third of a site's link. Records that were lost before it cannot be restored.
- `symbols/ROUND.records` is a new kind of file, and four messages have a new field.

**Tests.** `tests/simulation/test_record_symbols.py`. The simulator's durability checker now requires the symbols of every retained record, and checks each deletion of a symbol file. `destroy_replicas` also destroys the holders of bare records, and runs beside prunes and retention.
