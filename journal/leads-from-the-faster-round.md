# Leads from the tests of the faster round

Seen while release 0.5.0 was built, and not followed up. None showed a lost update or a wrong model. The README has those with a failing test.

| lead | evidence |
| --- | --- |
| Under a hidden disk quota, `prune` can use up the space that it frees, and never commit | One simulated run of an intermediate commit. 100 later seeds pass, as do [directed cases](capped-memory-and-disk.md#leads) |
| A sender takes a hub's hung disk for its own slow uplink | A simulated trace |
| On disks too small for one round, fast sites can fill a hub first in every round | From reading. [Not reproduced](capped-memory-and-disk.md#leads) |
| A full hub can admit a newer batch before an older one | 1 of 32 further seeds of `test_hub_admission.py` |
| A box with 0.3 Mbit/s is late in every round of 100 peers | An independent test on real processes. Its updates were included |
| A box with 50 kbit/s can become the coordinator without being marked as slow | Seed 0 of the scenario `lagging-peer-finishes-downloads` |
| `audit` through a thin site missed a live holder just after its gateways froze | One real run |
| From 320 sites on, a model of 80 MB gets two groups of hubs, whose partial sums once cost 1.3 s | By calculation. 10,000 peers were not run again |
| A compact update of up to about 2M values fits one request, and is not streamed | An independent test. It costs only speed |

| gap in the checks | |
| --- | --- |
| Most `stream_*` scenarios have run on one seed only | All passed |
| Hung reads and the learning benchmarks have not run on this code | A small network on Fashion-MNIST learned as well with the new dither as with the old |
