# A short pause of a relay made a slow site upload up to three vectors

- **Found by** CI. `test_upload_finishes_although_its_queue_outlasts_the_request_timeout` failed once: two updates of a site on 128 kbit/s were in no round after 420 s. An independent test then showed that it could also pass without any update of that site.
- **Reproduction.** 24 runs without a fault took 233 to 271 s, and sent the vector once, so repeating the test showed nothing. CI differs by its load. With `boxes.stall_seconds` of 1 to 3 and `mean_stall_interval` 20, 7 of 12 runs failed as in CI, and one had no update of the site.
- **Causes.**
  - A relay that missed two pings, or once needed over 0.5 s for an offer, was avoided for 65 s, and the bypass was never reconsidered. The sender then copied its update to a hub and uploaded the other box's update itself, while the relay went on with its upload of both. Three vectors on that link need 690 s.
  - A plan that excluded a paused shard owner made the site discard the chunks that this peer had confirmed, although the exclusion ends with the round and the upload lasts 20 rounds.
- **Fix.** While a bypass crosses the uplink and has sent less than half, the sender offers the vector to the bypassed relay in every heartbeat. Once the relay has it, answers promptly and reports progress, the bypass ends. An upload that has missed a round moves confirmed chunks only when no other chunk is left.

| option | result |
| --- | --- |
| Longer timeouts for the relay | Not built. They already follow the stated rate, which this site lacks, and a dead relay would cost more |
| End the suspicion at the first answered ping | Not built. A relay with a full or hung disk answers pings and takes no vector, so the bypass would restart for ever |
| Cancel the bypass only once the relay holds the vector | The first fix. It never tried a relay that was left for a stall, since that would confirm again |
| The same, once the relay's progress count also advances | Chosen. Only a relay with a slow port is not tried |

| real processes, with those stalls, seeds 1 to 12 | passed with the site's updates | seconds |
| --- | --- | --- |
| Before | 4 | 255 to 291, and 7 timeouts |
| After | 12 | 240 to 276 |

In the simulator, a pause of 8 s cost 1.79 to 1.88 uploads for a relay and up to 1.29 for a shard owner. The tests now require less than 1.3 and 1.1.

**A third cause** showed when the first fix ran 20 times beside the whole suite, and failed twice. The root's first handshakes with the hubs can take longer than the timeout of a stall, 7 to 15 s, on the link that the site shares.
The senders left it in 3 of 24 further runs, without any pause. That fits CI's failure best. In the simulator such a stall cost 2.1 to 4.1 uploads, and now less than 1.4.

- **Elsewhere.** The copy of an update and the upload of a batch are the two transfers that bypass a relay, and both use `ReplicaClient.wait_for_relay`. That also covers boxes of one site that boot some seconds apart.
- **Cost.** One offer on the LAN per heartbeat during a bypass. A shard owner that has died is replaced at the end of a long upload, and not at once.
- **The test's workload.** The slow site's clients submitted once they reported a round, which gave 0, 1 or 2 updates for varying base rounds. Both now submit for round 0, as in CI's failure and in most runs, and the test requires both in a round. Its limits are unchanged.
- **Tests.** `tests/simulation/test_paused_relays.py`, and that test.
