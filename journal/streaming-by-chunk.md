# Streaming a batch by chunk

**Problem.** In the [runs of 4,000 peers](release-on-4000-peers.md), a site on a slow machine ended the round, and did its work in series: the last copy, a relay's sum, its transfer, the root's sum,
and then 4.7 s of upload. `Manifest.id` covers the sizes and the checksum of all chunks, so no byte could leave before the last was encoded.

## Design
| question | answer | why not the alternative |
| --- | --- | --- |
| How does a receiver store chunks of unknown size? | Chunks are encoded in index order, so the known sizes are a prefix, and their offsets and block indexes are final | Any order would need another file layout and other block indexes for streams |
| What is a batch's id? | A stream id from the inputs and the step, which is also the seed. The last patch re-keys the entry to the unchanged `Manifest.id` | Two processors can choose different steps. With the stream id alone, a failover would mix their chunks, and the coordinator and the stored manifests would have changed too |
| When are the members fixed? | The barrier still decides, on complete inputs. The relay only speculates, once every expected input is offered | Admitting offered inputs would need new timeouts for a sender that stalls or dies. A wrong speculation costs only the bytes sent while the uplink would have been idle |
| What makes a stream usable? | The last patch, with the digest of the whole manifest. It waits for the barrier, the inputs' signed digests and the cross-check, and travels with the next chunks | A second offer would repeat the manifest for each hub, and add a round trip |
| How large is a step? | A segment of 1/16 of the vector, from 1 to 8 MiB, in the thread that verifies the inputs | One job per chunk would wait behind 16 requests each, and cost the parent 128 requests |

Owners still encode, sync and sign before they send. An aborted stream stays on its receivers until its keys are settled, so a running sum can subtract it.
No deadline of a receiver runs before the manifest is final, and the time in which the uplink waits for inputs does not count as upload time.
A hub streams a copy from another site only during the last heartbeat of its estimated transfer, since that can outlast the hub's role.

## Each step's gain
**Real processes** on 10 cores of a shared machine, 80 MB, `compact`: `experiments/relay_fleet.py 1x12@15,1x4@10,1x1@10,2x2@500 --hub-count 2`. The variants of `727a7b04` alternated with `c87cabbd`, three runs of three rounds each.
The peers verify every sum against the updates' checksums, and no external checker ran. Other load changed the machine's speed by up to a half, so the last columns subtract the acknowledgement of the single box, which no variant affects.

| variant, each with those above | 12 boxes on 15 Mbit/s are at the hubs, s | 4 boxes on 10 Mbit/s, s | the single box, s | mean difference: 12 boxes; 4 boxes |
| --- | --- | --- | --- | --- |
| Whole vectors | 6.22, 5.54, 6.64 | 6.52, 5.89, 7.20 | 5.62, 5.36, 5.50 | 0.64; 1.04 |
| Each relay sends while it rounds | 4.72, 6.19, 5.02 | 5.36, 6.81, 5.58 | 4.77, 5.88, 5.07 | 0.07; 0.68 |
| It sums batches as they arrive | 4.50, 6.62, 5.64 | 5.22, 7.04, 6.10 | 4.84, 6.02, 5.62 | 0.09; 0.63 |
| **It sums updates as they arrive** | 4.48, 5.35, 5.41 | 5.49, 6.19, 6.26 | 5.12, 5.78, 5.53 | **-0.40; 0.50** |
| Not kept: the root sums its own update directly | 4.55, 6.12, 4.16 | 5.49, 6.77, 5.07 | 5.25, 6.25, 4.96 | -0.54; 0.29 |

Together that is 1.0 s for two levels and 0.5 s for one. Runs of one variant differ by up to 1.2 s, so only the total and the first step stand out from the noise.
Summing batches early showed no gain by itself, since a batch then starts only after its relay's last update.

| other runs, three each | before | after |
| --- | --- | --- |
| The close with `1x1@10,3x2@100`, without and with the hub's stream, s | 4.28, 4.15, 4.29 | 4.03, 4.08, 4.13 |
| `exact`, `1x11@500,1x4@200,2x2@500`: the close, s | 7.97, 7.49, 7.71 | 6.92, 7.12, 7.47 |
| Its 4 boxes are at the hubs, s | 7.94, 7.44, 7.69 | 6.64, 6.59, 6.49 |
| Its 11 boxes are at the hubs, s | 7.29, 6.74, 6.96 | 6.32, 6.92, 7.46 |
| Their mean acknowledgement, s | 4.71, 4.34, 4.54 | 4.91, 5.43, 5.86 |
| 1M floats, `3x12@500,2x3@100`: the close, s; a hub's messages | 0.71, 0.49, 0.43; 77 | 0.60, 0.55, 0.47; 87 |

**The cost** is in the last rows. The sum competes with the intake, so acknowledgements come later, by 0.9 s in the large `exact` site, which gains nothing. A small model gains nothing either.

On **separate machines**, with 1,000 peers and other changes (`fce1f3ac`, one run), the median site of 3 to 9 boxes on 10 Mbit/s was at the hubs 4.6 s after its last hand-in. Its batch needs 3.5 s on the link,
and the last box's acknowledgement came after 0.9 s. Sites of 30 or more needed 3.0 to 3.4 s, and their worst rounds had a relay that spent 7 to 8 s in the run queue.

## Not kept
| option | result |
| --- | --- |
| The root sums its own update directly | 0.1 to 0.2 s in a prototype without failover, within the noise, since the update now passes through the first child segment by segment. That child would have to notice a failed root without sending to it |
| Several threads for a root's chunks | Decoding 4 inputs, summing and rounding took 0.39 to 0.40 s on one thread, 0.39 to 0.59 s on two and 0.41 to 0.71 s on four. NumPy's calls are too short to share the GIL |
| Cancelling a stream whose input has stalled for a heartbeat | The restart repeated the sum and the chunks in flight, 12% of a batch in one simulation. The barrier decides about that input anyway |
| Comparing manifest ids for conflicts alone | The provisional manifest of a forwarded update has another id, so a relay took it for another batch of that key |

## Tests
`tests/simulation/test_streaming.py` stops, pauses or hangs an owner, a relay, the root and a hub in mid-stream, in both precisions. It also covers a wrong signed digest, and a successor with the same and with other codes.
`tests/unit/core/test_manifest_patch.py` has the properties of patches. The simulator's vectors are smaller than a segment, so its seeds from 1,800,000,000 use small segments, and 240 of them passed.
