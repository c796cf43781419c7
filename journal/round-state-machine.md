# The round as one state machine

## Problem
Timing and failover followed 58 separately tuned rules in six objects. With no fault at all, moderately loaded links gave
empty rounds: [the sweep](scenario-table.md) included 2% to 35% of what the links allowed. Every model passed through the
coordinator, so its link needed rules of its own, down to delayed promises for a model that it had abandoned.

Figures are simulated unless marked. The order below is the order of the decisions.

## Where a batch's chunks live
Slices were useless once the hubs rotated, so a slow site sent its batch again, or sent it whole to a carrier.

| option | result |
| --- | --- |
| Former hubs forward each late batch to the new hubs | Not built. Where all links are equal, that costs as much as sending it again: 3 M per uplink and round instead of 2 M |
| The round stays open until every upload has ended | Not built. One slow site would delay all |
| **An upload keeps its holders.** `Submit` says where each chunk is, and the owner of a shard asks the holders for partial sums | Chosen. It replaces carriers, and makes a move of the remaining chunks free |

Partial sums are rounded, so the grouping affects the bits. Grouping by holder would differ from chunk to chunk, and tied tensors
would drift apart. Batches are therefore grouped by their whole placement, which is the same for every chunk.

## What the hubs spread
The design had each hub apply its shard to the parent, and spread bytes of the model. I worked that through and did not build it.
A shard is a range of the vector and a chunk of the model is a range of the file. They differ by the header, and by far more
with mixed dtypes. Each hub would need the edges of its neighbours' shards, and then a slow hub makes its neighbours look slow.

So the hubs spread the **delta**, and every peer adds it to its parent. That is also the object that a codec will encode. Costs:
- Every peer applies and hashes, where it only hashed before.
- The delta of 16-bit tensors is float32, so such a model downloads twice its size until there is a codec.
- A peer without the parent cannot report a result. It needs the parent for its vote anyway.

## Proposing only what a quorum holds
The record needs the SHA-256 of the model, which nobody has before the delta has spread. Letting the coordinator compute it keeps
its link and its arithmetic on the critical path. Instead each peer reports its result, and the coordinator proposes one that a
quorum has on disk. That costs one more broadcast and convergecast, 0.2 to 0.3 s. It removed the model checksum, objections, the
coordinator's late vote, the abandoned models with their delayed promises, and the separate staging of roster changes.

My first version lost a spreading draft with its coordinator, where votes used to preserve it. `coordinator-loses-power-3-times`
then ended in an empty round on 4 of 8 seeds. The hubs now keep the round's members, and a successor fetches them: 0 of 8.

## The progress rule
A worker that is overdue gets a backup if its remaining chunks, at its recent rate, take longer than a replacement. What went wrong
was always the reference that a worker is compared with.

| reference | failure |
| --- | --- |
| The fastest finished sibling, in the dissemination | Eight boxes at 10 Mbit/s: all receivers had fetched the same shard first, so two healthy hubs were replaced and a round took 546 s |
| The same, in an upload | With 20 hubs the first shard is done while the others still wait in the sender's own queue. Nearly all hubs were replaced. A sibling now counts only once the uplink has been idle for a window |
| The stated rates alone | When every uplink fell to 10 Mbit/s, each hub was replaced in turn, and P5 failed. A replacement is now priced no faster than the fastest hub |
| The slow hub's own stated rate | The only fast site was replaced by a 10 Mbit/s one. The price now uses the replacement's rates |
| For a second copy: the link's last measured rate, and a move to the next holder | A sender with a slow uplink threw away 10 s of 50. The backup now runs beside the first copy for one request timeout, which also shows whose link is slow. It needs a pacer of its own: in the shared one it never got a slot |

With 2 s stalls, a live hub was replaced on 1 or 2 of 8 seeds, since its heartbeat response passes through several stalled peers.
The coordinator now asks a late hub directly: 0 of 6.

## When a round closes
Where the dissemination costs as much as the upload, a round with half of the updates halves the throughput. The old rule extended
the round while under 3/4 had arrived. The new one has no threshold: closing delays the missing updates by one dissemination, and
waiting delays those that have arrived, so the round waits `dissemination time x missing / arrived` after the last arrival. For one slow
site among many that is nothing. P5 caps it. With the derived hub count, `sweep-100-percent` went from 36% to 75%; I did not measure the two apart.

## The hubs' exchange
With equal links, the hubs fetch from each other. `sweep-100-percent`, seed 0, where the uplinks need 14 s per exchange:

| change, each added to the one above | models sent per uplink | throughput share |
| --- | --- | --- |
| The source with the fewest requests, then the latest one | 0.31 to 1.28 | 75% |
| Then the source with the most rare chunks | 0.34 to 1.22 | 78% |
| A hub's own shard counts as rare | 0.86 to 0.88 | 79% |
| Ties are broken from the peer's own id on, instead of at random | the same | passes 80% |
| Three requests always in flight instead of two | 0.83 to 1.14 | passes; no clear gain, not kept |

The exchange still takes 17 to 19 s. Two requests per receiver form a closed queueing network, in which the uplinks idle a fifth of the time.

## Faults that reviews and ported tests found
- A site that was cut off in mid-delta found it released 25 s after the commit. Peers now keep the newest delta, and release the cached model instead.
- Shards were collected as garbage in a round that stayed open, and the wait for an expiring update could pass P5's limit.
- A change of `batch_bits` in mid-upload gave resent chunks another id, and **the fleet stopped for good**. The encoding is now fixed per upload.
- After an early close, a failover committed an empty round at once. An outage counted as dissemination time, which disabled backups.

- The promise check slowed the coordinator of 7 one-peer sites, and no round committed for 144 s. Slow-hub reports were counted against the sites
  with an update, but a lone peer's second holder uploads for it, so the majority was out of reach. They are now counted among the uploading
  sites, and the wait for missing updates ends after one upload and one dissemination.
- The promise check then made a slow peer the only hub for five rounds. Fast sites had measured their uploads to it, and declared their own uplinks
  slow. An uplink is now judged by its best rate, and only an upload to several sites can worsen that (`slow-hub-does-not-disqualify-its-senders`:
  6 of 100 seeds failed before, and none after).
- In the same check, an update stayed 75 s on a congested holder. The rule that leaves a late holder ran only after the holder's response, and
  now also runs while it is outstanding. That cause is inferred from the logs; no test reproduces it.
- Random seed 22000075: reports from an earlier ballot made every successor step down. A report now belongs to its ballot.
- 10,000 random seeds from 23000000 had three violations:

| seed | cause | fix |
| --- | --- | --- |
| 23005526 | **A wrong model committed**: 3 of 5 peers dropped the same delta, and outvoted the others. The removed model checksum would have found that | Each peer checks a sample of its model by another computation. A shared mistake that misses the sample still commits |
| 23002418 | A holder confirmed an update that it had dropped after a misread during the sync | A dropped copy is not confirmed |
| 23008323 | All disks were at the voting space. Each refused vector withdrew its peer's vote, and replaced hubs returned in turn, which postponed the close without bound | [Fixed later](refused-vector-withdrew-vote.md). A replaced hub no longer returns in its ballot, which is not enough. Keeping the vote after a refusal fixed the seed, but a round then lacked updates in `test_working_space.py`, so it is reverted |

Later runs found four more:

| seed | cause | fix |
| --- | --- | --- |
| 24003625 | The hubs of a draft had restarted and lost their shards. Without stated rates a hub is overdue only after half the collect timeout, which was after the coordinator's stall timeout, so **every successor waited for the same draft** | A coordinator that stalls drops the draft |
| 25002804 | Three hubs got disks of 8 s per call. They are replaced one at a time, and each backup doubles the allowance, so a roster change waited for over 90 s | [Fixed later](slow-hubs-in-turn.md) |
| 25007596 | A peer whose log of changes was damaged held an update of an owner that it no longer knew, and exited with a `KeyError` | An unknown owner has no site |
| 24001112 | A roster change waited for over 90 s on 877dbdc | Not traced. The seed passes on db5248f |

## On separate machines
Real processes: `main-1000` on 44 VMs of 4 cores, 80 MB, 4 rounds, one run each. The link bound is 85.3 s, and the target 1.15 times that.

| commit | rounds, s | worst / bound | latency p99, s | included on time | live hubs replaced |
| --- | --- | --- | --- | --- | --- |
| 58b758e (0.2.4) | 111.8, 100.3, 98.8, 102.2 | 1.31 | 118.8 | 4,000 of 4,000 | 0 |
| 95a9f50 | 102.1, 102.5, 104.8, 109.5 | 1.28 | 113.2 | 4,000 of 4,000 | 0 |
| d417036 | 102.8, 104.3, 105.3, 103.6 | 1.23 | 113.2 | 4,000 of 4,000 | 1, not traced |

A later round is 14 to 21 s for the slowest site's download, 70 to 71 s of upload, 5 to 10 s from the close to the summed shards, and 8 to 12 s until
the commit. The slowest uplink alone is busy for 70 s, and the slowest downlink for 14 s. So the excess is the last two phases, in which no slow link is busy.
**At this size the rewrite is no faster than 0.2.4**: its first round is 9 s shorter, and its later rounds are 2 to 7 s longer. The release needs 2 s from the close
to the sum. It also uses 2.7 s of CPU per peer and round against 3.9 s, and writes 3.3 M against 4.0 M. Neither was run with 4,000 peers.

In d417036 the importers of the slowest sites asked the hubs directly, to start their download before the others. The median round did not
change (104.0 s against 103.7 s), and a site that cannot reach the hubs lost time on them (`only-path-with-its-site`). It is reverted.

On the stand-in (200 peers, 1M floats, ec23627 alternated with 0.2.4), the median round took 4.1 and 4.7 s against 2.4 and 3.9 s, and a peer used 0.27 to 0.28 s of CPU
against 0.16 to 0.21 s. The VM's host was overloaded, and the first of three runs of each timed out, so only the direction is reliable.

## Not built
- **A hub does not sum as chunks arrive.** It stores them and sums after the close. A running sum cannot drop a batch that stays incomplete,
  and holding the incomplete ones in memory needs about 600 MB at 4,000 peers, until a codec shrinks them. Its order would also
  differ from chunk to chunk, so tied tensors would drift apart.
- **A site starts its upload only when its inputs are complete.** It does sum as it sends, so the sum is no longer written.
- **The transfer engine** has the pacers, the priorities and the payload requests, but the download and the archive keep their own loops. A
  pacer belongs to one peer and the link to its site, so priorities alone cannot replace the archive's wait for the site's download.
- An empty round still writes the unchanged model.

## The close in detail

A round closes once it is open and every live peer has contributed, including any update that it holds or trains for the latest round. A peer that has just lacked disk space is not waited for, nor one that returns or catches up over 6.5 s after the opening (among 20 or more, the tolerance if that is shorter). Otherwise it closes at `--collect-timeout`, with these exceptions. An update that misses the close is deferred, and its upload goes on.

| case | the round closes |
| --- | --- |
| 95% of 20 or more live peers have handed in or skipped | At the *flush time*, from which no relay waits for a trainer: one heartbeat and a quarter of the time since the opening later, and no sooner than the [tolerance](../docs/training.md#when-training-starts). Updates on their way get 5 s more from then or from a failover, plus 1.25 uploads at the stated rate that 95% of the peers reach, less what they could upload before the opening. They get at least 1.5 times what the latest batch needed, and 1% of a round for each 1% that is missing beyond 5%. The last 1% get at most the tolerance plus a quarter of the time that the others needed, or of a heartbeat. No later row extends that |
| P5 needs the time | Earlier, to leave time for the loss of all hubs, but no sooner after the previous commit than both the round period and the collect timeout. With the defaults and 80 MB, that is 300 to 412 s after that commit instead of 480 s |
| Submitted updates are still on their way | When no batch has arrived for the time that a delta needs to spread, multiplied by the ratio of missing to arrived updates, but at most for one upload and one spread. On busy links, even one missing update gets up to 6.5 s. Peers that are still training do not count |
| A failover, or a batch is split for a capped or clipped update | When the sites have had time to resend: at most one collect timeout later, or 13 s if that is longer |
| A [roster change](../docs/internals.md#safety-rules) or a [fenced](../docs/guarantees.md#fencing) peer waits for the commit | Within seconds |

Only a resend moves the close past the **latest close**, which leaves time to commit under P5: 533.5 s after the previous commit, or earlier with slow hubs. A round without any update yet may
use more of the 600 s. There is no latest close if the round period or the collect timeout is 540 s or more.

A round that has no proposal 582 s after the previous commit closes without updates, and defers them. Two rounds in a row may do so.
So that a fleet on links too slow for P5 still trains, some rounds first need failovers after a close or after the collect timeout:

| case | failovers |
| --- | --- |
| Two rounds have deferred their updates, or one has missed P5, since the last round that included updates in time | 1, or 3 if the previous round was empty |
| The 600 s have passed | 3 |
