# Scripted simulations that passed only on their seed

Any change to a message or a disk operation shifts the timing of every simulated run, which is the same as a new seed. After the work on store version 3, scripted tests
failed on their fixed seed. I ran each with 1,000, 2,000 and so on added to its seed, on 0.2.4 and on the new code. All figures are simulated.

| test | 0.2.4 | new code | cause | result |
| --- | --- | --- | --- | --- |
| A lagging peer, P4 | 1 of 24 | 3 of 12 | Slices of a finished plan filled its downlink | Product fixed: 0 of 48 |
| A slow coordinator leaves the elections | 2 of 8 | 4 of 8 | It withdrew after giving up its model, but not after giving up its sums | Product fixed: 0 of 12 |
| A hub fails as its round closes | 5 of 12 | 9 of 12 | The test polled every 0.1 s, and the hub had often sent its sum by then | The fault is injected at the close: 0 of 36 |
| One batch leaves each site | no limits | 5 of 20 | A count above 50 medians travels alone | Exactly those batches are expected: 0 of 18 |
| An absurd update costs no second upload | no limits | 1 of 32 | A healthy peer's count was above the cap, but not its relay's estimate | Allowed for the site of such a peer |
| Wrong 8-bit coding | new test | 1 of 2 | An update that is far lighter than a site-mate's rounds to code 0 | Allowed below a weight ratio of 1 to 127 |
| Only gateways link to other sites | 0 of 8 | 2 of 8 | Three importers had linked to a coordinator that was no gateway, and the test allowed two links | Three for that peer, none for any other |
| A black hole in a tunnel, `max_staleness` 1 | 1 of 10 | 2 of 10 | An update was acknowledged 0.07 or 0.29 s after its last round had closed, which P3 exempts | Only such updates may expire |
| A slow site with too high a stated rate | 2 of 12 | 2 of 6, and 1 of 6 after the fix below | See the last section | **Unchanged** |
| A full disk | 0 of 12 | 0 of 42 | Not reproduced | Unchanged |

Three causes are one: the workload draws sample counts from a log-normal distribution, whose tail reaches the cap of 100 medians.

## The lagging peer
Its downlink drops to 0.05 Mbit/s, or 16 s per model of 100 KB. The first suspect was chunks that time out and are requested again. A trace showed more: if the peer was a hub, up to 200 KB
of slices were under way. Their senders had cancelled them within 2 s, but the bytes kept arriving for over 30 s. The chunks timed out because of them.

| option | seeds | longest time behind, s: median | maximum |
| --- | --- | --- | --- |
| None. Some runs ended early, so both figures are lower bounds | 24 | 39 | 63 |
| A cancelled payload resets its connection once no other request is pending on it | 24 and 24 | 34 and 33 | 49 and 63 |
| The same, and an overdue chunk request is cancelled once duplicates have replaced it | the first 24 | 34 | 49 |
| **It resets the connection at once** | 48 | 33 | 51 |
| The same, and requests of at most 16 KiB for this model instead of 128 KiB | 24 | 34 | 37 |

Waiting for the other requests fails, since they are queued behind the cancelled payload. The messenger repeats them on a new connection instead.

Small requests also remove the remaining tail, in which one request for most of the model competes with its duplicates. But they cost round trips without any fault: back-to-back rounds of 100 KB
took 0.77 s instead of 0.57 s at a `wan_latency` of 15 ms, and 2.13 s instead of 1.43 s at 50 ms. Not kept.

A plain close leaves the payload in the kernel, which goes on sending it, so the connection is closed with a linger time of 0. A test on real sockets checks that. I did not measure the gain on real
links, where bytes in the modem's queue cannot be withdrawn. [An earlier trial](slow-links.md) of a reset was mixed with other changes, for a model whose requests are a sixteenth of it.

## The slow site
The test needs 9 finished batches of 42 s in 450 s. The uplink is busy for over 90% of that time on every seed, also the failing ones. But each of the two peers first loses up to 14 s on slices that cannot
finish in their round, and two batches often share the link, so that both are unfinished at the end. Letting a root send its base rounds in order changed nothing: 2 of 12 seeds, since the two
batches can have different roots. A fix needs one upload queue per site, and slices that survive their round.
