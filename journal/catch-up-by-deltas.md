# Catching up by deltas

**Problem.** A site that had missed two rounds downloaded the whole model, which in the compact precision is ten rounds of deltas. A separate mechanism let a
returning peer [join its site's import](awaited-import-lost.md) of one delta, by copying the parent over the LAN.

**Design.** One search replaces both. It walks back from the latest round, and adds up the bytes that the site lacks of each delta. A path can start at a model on this
disk, or at one that the site has whole. The cheapest path wins unless the whole model is cheaper. Joining an import is the path of one step.

| question | options | chosen |
| --- | --- | --- |
| Where do the manifests of skipped rounds come from? | The records: each lists every update, so a site's peers would fetch about as many bytes as a small delta has | One request for the manifests alone. They must lead to the model of the peer's own ledger |
| One download, or one for each delta? | One for all: peers of a site that hold different rounds could not share it | One for each, with the import delays carried over |
| Is each skipped model computed? | That would hash and copy 80 MB for each of up to 128 steps | No. The deltas are stored, and the last step rebuilds and hashes their sum once |
| How are stored deltas advertised? | One entry each: up to 128 in each of about 15 adverts per round | One range of rounds |

## Results

| case | before | after |
| --- | --- | --- |
| `compact/F3-two-sites-lose-power`, seconds to catch up (simulated) | 26.3 (one seed) | 7.9 to 8.8 (three seeds) |
| 30% of the main benchmark's peers, in sites with 100 Mbit/s downlinks, miss 3 rounds (real processes, 80 MB, an idle 32-core VM) | 9.5 s, and 1.05 M for each site (one run) | 4.6 to 5.9 s, and 0.31 to 0.43 M (three runs) |
| Written for each peer and round in those runs, which also differ by other changes | 2.46 M | 1.98 to 2.06 M |

`tests/simulation/test_checkpoints.py` requires the smaller of the two sizes, within 5%, after 1, 3, 12 and 100 missed rounds.

The ordinary spread was left alone. In the simulator, on the main benchmark's links, the 30 Mbit/s sites have the whole delta 2.4 to 2.6 s after the last
shard, against 2.2 s for its bytes, and the commit takes 1.1 to 1.5 s (three rounds, without CPU time). The real runs above had the model on every running peer's disk after 2.4 to 2.8 s, and the commit after 0.9 to 1.3 s.

## What failed

- **One request for the manifests, with a timeout of 2 s.** The importer's port was full, so every answer came too late, and the peer imported the model beside its site's delta.
  The request now runs for a failure timeout and is repeated. The whole model waits for only the first 2 s.
- **Giving up the LAN copy after 3 s.** One request on a busy LAN took 4.2 s. The limit is now the request timeout. A neighbour that has stalled that long no longer counts as the
  site's importer, which saves the 12 s that the peer had waited for it.
- **Not storing empty deltas in the exact precision.** One empty round broke the range, so a mostly frozen model caught up by 1.00 M instead of 0.14 M.

A path that stalls for 25 s, as on the only neighbour's damaged file, gives way to the whole model.

## The records of missed rounds

After a partition of 4,000 real peers had healed, one peer that was no hub accepted 963 connections and sent 9,918 messages. The likely cause, from reading the code:
each returning peer looks up the outcome of its pending update, and every search began at the first archive replica. Searches now start at different replicas,
those with fast uplinks first. That divides the burst by at most five, and has not been measured at that size. Each peer still fetches the record itself, not once for its site.

## A loop while the path was pending
A simulated site of 12 peers on 400 kbit/s ended in a livelock of chunk requests. A peer that heard no quorum dropped its download of an old delta, and had no other target while its request for the path was unanswered.
Without a download, it followed its site's import of the same delta, and dropped that again. Each turn freed the pacer and sent new requests. Without another target, it now continues its site's import (`test_target_selection.py`).
My first fix kept any download. That of a candidate delta has no record, and ended a simulated peer with an assertion.
