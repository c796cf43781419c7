# No commit for 600 s after the only fast uplink slowed

- **Found by** the rows `only-fast-source-was-slow` (seeds 2, 3, 714) and `coordinator-uplink-slow-in-upload` (715), once they ran on more than one seed.
- **Causes.**
  - [False reports](false-slow-hubs.md) moved chunks to the slow peer, and ended one coordinator after another.
  - Replies to repeated offers waited behind the hub's chunks on the same connection. Their senders took the hub for dead, and filled every uplink with new copies.
  - Readers finish their chunks in bursts, so 10 s of measurement overestimated the rest of the export fourfold. The hub was replaced by a slower one.
  - A successor asked only once for the members of the spreading draft, and dropped it after one timeout.
- **Fix.** A request that times out behind a download is repeated on a new connection. An export is measured for a fifth of the time that a replacement needs. The successor keeps asking.
- **Result.** Seeds 2, 3 and 714 commit after 468 to 511 s, with 5 updates of the 5 running peers. Seed 715 commits after 464 s with 8 of the 10 submitted.
  With only the [close without updates](endless-plans.md), all four had met P5 by an empty round.
- **Cost.** A dead peer from which a download is pending takes one more request timeout to notice, and a slow hub beside slow sites is replaced some seconds later.
- **Not enough.** Seeds 1 and 5 still missed P5, until [a slow round deferred its updates](slow-round-without-a-failover.md). Replacing the hub by a site of 8 Mbit/s was tried, and also missed P5 or left the round empty.
- **Tests.** `tests/simulation/test_scenario_seeds.py`.
