# A catch-up by deltas waited for round trips

**Found by** an independent test: adapters on a frozen backbone, 80 missed rounds, and a round trip of 70 ms.

**How it showed.** The catch-up took 83 s, where the whole model takes 3 s.

**Cause.** A path is chosen by its bytes, but it cost a round trip for every few layers of every delta. A request ended at each empty chunk, and each delta waited for the previous one.

| option | result |
| --- | --- |
| Add round trips to the cost of a path | Not built. It needs the true rate of the link, and with a wrong one it takes a whole model that needs minutes. It also helps no site for which only the deltas fit in 60 s. |
| **A request spans empty chunks** | Chosen. A small delta takes one or two requests. Alone, 128 deltas would still take over 77 s at 600 ms. |
| **The importer fetches up to 16 further deltas at once** | Chosen. They fit in two windows of the flow control, so the memory is bounded, and the bytes are the real cost again. |

**Result.** 3 s (real processes, one run). Simulated, 100 deltas take 2 s at 70 ms, and 11 s at 600 ms, with the start of the peer.

**What remains.** Each delta is still synced by itself.

**Tests.** `test_long_path_of_deltas_takes_fewer_round_trips_than_it_has_steps`, with 70 and 600 ms, and `test_request_for_a_delta_spans_its_empty_chunks`.
