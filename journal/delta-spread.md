# The tail of a delta's spread

## Problem
Among 4,000 peers the last box had a round 7 s after its announcement, and one box of a large site waited 10 s without computing.
`experiments/delta_spread.py` simulates 75 sites with a delta of 7.7 MB. A trace of its requests showed up to 29 refusals per site.

A source had 8 slots for all readers, and a reply kept its slot until it had left. Four readers behind 30 Mbit/s took them all for 2 s.
The source's own site then starved: in one site the import ended after 0.64 s, and the second box had the delta after 1.83 s.
Three slow replies to other sites also made a source refuse its LAN. I infer that this was the wait of 10 s, whose run has no such trace.

With a period, each box also read and hashed its checkpoint, its deltas and the parent in memory at the announcement, and dialled its neighbours anew.

## Changes
1. **A delta in memory has 64 slots,** since its replies need no buffer. Whole models keep 8. Slow replies to other sites shed no request of the site.
2. **The first window** is 0.25 s of the stated rate, up to 1 MiB. A new importer behind 30 Mbit/s needed over 1 s to fill its link.
3. **The model is hashed while it is built.** SHA-256 needs the file's order, so a site from which no other imports asks for the chunks in order.
   Ties and cleared residues change the model last, so such a model is hashed at the end.
4. **The parent's files are verified when the round opens,** and every 27 s until the announcement. The neighbours in the site are dialled then too.
   A slow site used to miss the dial to its upstream peer, since it was still downloading when the plan arrived.
5. **The parent in memory is not verified before the addition.** That check was for fleets of one or two, which cannot exist: a quorum of 3 compares the result's SHA-256.
   A bit that flips after the last reader's check now costs a download of the model, and not a rebuild. A bare quorum [needs the check](changed-parent-in-a-bare-quorum.md), and has it again.

## Measurements
**Simulated,** about 140 peers, seconds from the announcement to the download: median, 90%, last. Seeds 0, 1 and 2.

| link, Mbit/s | before | change 1 alone, seed 0, all models with 64 slots | all changes |
| --- | --- | --- | --- |
| 10/30, whose limit is 2.05 | 2.48, 2.76, 2.96; 2.46, 2.78, 2.96; 2.53, 2.74, 3.24 | 2.39, 2.63, 2.81 | 2.34, 2.47, 2.59; 2.33, 2.53, 2.58; 2.34, 2.50, 2.61 |
| 100/100 | 1.13, 1.71, 2.60; 1.20, 1.53, 1.85; 1.16, 1.60, 2.37 | 1.05, 1.33, 1.46 | 1.02, 1.27, 1.41; 1.09, 1.29, 1.51; 1.08, 1.29, 1.45 |
| 500/500 | 0.80, 1.33, 1.83; 0.79, 1.13, 1.24; 0.85, 1.22, 1.59 | 0.72, 0.97, 1.12 | 0.85, 1.02, 1.08; 0.80, 1.05, 1.24; 0.86, 1.01, 1.08 |

**Separate machines,** 1,000 peers, 4 per core, one run each on other VMs. The later runs also have a delta of 6.5 MB in place of 7.7, and other changes, so they do not isolate these.

| seconds from the announcement | before | after |
| --- | --- | --- |
| back to back: downloaded, median, 90%, last | 1.4, 2.2, 3.1 | 1.0, 1.4, 2.3 |
| back to back: stored | 1.7, 3.0, 4.0 | 1.3, 2.0, 3.0 |
| with a period: downloaded, median of the sites with 100 Mbit/s | 1.73 | 1.13 |
| with a period: CPU until the model is rebuilt | 0.38 | 0.26 |

**Real processes,** 24 peers on 10 cores of a loaded machine, three alternating runs: no gain is shown, since that fleet has neither latency nor many readers per source.
The median box behind 30 Mbit/s had rebuilt 0.14, 0.08 and 0.10 s after its download before change 3, and 0.04, 0.04 and 0.12 s with it.

## What failed or was left
| idea | result |
| --- | --- |
| Four requests per source | No gain once the slots were free (simulated) |
| Importers, or all peers, add no chunk before their download ends | 24 real peers on 6 cores, alternating by round: the median download fell from 0.72 to 0.65 and 0.44 s, but the model was rebuilt after 1.07, 1.22 and 1.15 s |
| Fewer passes in the addition | Not built. Of 125 ms on one core, SHA-256 has 47, the digests 13, decoding 31, the checksum 13, and both additions 21 |
| Writing the stable path later in timed rounds | Not built. On shared disks that write delays the fsync of the last sites by 0.3 s, but users would get every model later |

What remains is the CPU: four boxes on a core need 1.1 s, and a slow machine two or three times that.
