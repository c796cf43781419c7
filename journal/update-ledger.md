# Update ledger

## Problem
A hub dies with 200 updates in memory. Not resending loses them; resending may count them twice. HEAL gives an
update no identity, and averages the hubs' averages without weights, so it can do neither.

## Rejected
- **Exactly-once delivery** between sender and hub. The hub can die between summing and saying so, and then nobody
  knows. So the record decides instead: it lists its updates, and resending is always safe.
- **The update id as the key.** A re-imaged box trains again on the same base round, gets another id, and would count
  twice. The key is (peer, base round), and the loser is `superseded`.
- **Checking against all records in the window.** A peer that skipped 200 rounds would fetch 200 records before it
  could vote.
- **The settled set inside each record.** At 4,000 peers and a window of 288 rounds it is 144 KB, more than the rest of
  the record, and scattered gaps do not compress. The record holds its digest. Peers derive the set round by round,
  and fetch it whole only when they skip.
- **Listing expired updates in a record.** The coordinator may never have seen them. Expiry follows from the window.
- **Every record on every peer.** About 100 KB a round is 10 GB a year per box, as much again as the archive. The state
  of an old update is found by fetching records from the archive, in groups that double.

## Choice
A key is refused in three places: by relays (to save bytes), by the coordinator's collector, and by every voter,
which recomputes the settled set and compares digests. Holders keep the original, fsynced, until its key is no longer
open, and do not need to know which way it was settled.

One simulator seed in 10,000 expired an update whose holders were connected: the window was 4 rounds, and slow disks on its
path made it miss each. Going around slow relays was rejected, because on a slow link every child would then upload a
copy of its own. Instead holders report an update in its last round, and the coordinator waits a bounded time for it.

A batch is a float32 mean, accumulated in float64. Sending float64 would double the bytes on the slowest links. The
record lists batches as a tree, which fixes the order of summation. The largest difference from an independent float64
computation was 1.6e-8, over 12 rounds of 100 real peers with 1M floats.

The update's digest is a hash of its block hashes. The block hashes are needed anyway, to check each read from disk,
so the content is hashed once.
