# A returning box started again if its site's importer stopped

- **Found by** an independent test of the catch-up fixes: 68 and 69 s, with one model in 36 s.
- **Cause.** The box lacked the parent, so it waited for the model that the site's importer computes from the delta, and could use none of that import.
- **Fix.** It copies the parent over the LAN, and joins the delta's import. If its ledger has skipped the parent's record, it fetches that, and checks it against `parent_hash`. The real case took 34 s, with 1.07 models on the link (one run).
- **Rejected.** Treating the parent as any other download: if its holder stops, the site would import the rest of it, and then the delta. So the copy uses only the LAN.
  The first version then waited for ever for a holder with a hung disk, which still advertises its models. The copy now ends after 3 s without a chunk.
- **Cost.** One more model over the LAN and on the disk. If no neighbour delivers the parent, the box waits for the model as before, after up to 3 s.
- **Tests.** `test_awaited_import.py`, with an importer that is killed, paused, loses power or has a hung disk.
