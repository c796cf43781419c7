# Slow API clients still aborted each other

**Found by** an independent test. With one slot, two downloads of 100 s each had not finished after 420 s.

**Cause.** A preemption discarded the transfer, and [both](slow-clients-of-one-slot.md) [earlier fixes](slow-clients-in-the-last-slot.md) guessed from the time of arrival which request was its retry.
Once the doubled limit exceeded the queue's timeout, the retry came too late for that guess, and the limit fell to 2 s.

**Fix.** Neither rule below depends on when a request arrives.

- A preempted download keeps its connection and offset, and releases the model. It queues again once its client has taken the last chunk, and reads the model again. Slots are granted in order and each turn writes a chunk or more, so it finishes.
  It is aborted if the timeline has changed, since the round may then have another model.
- An upload cannot release its memory, and a turn for another peer's model fetches it again. These have a key: the request's target with its first 64 KiB, or the round. Each preemption doubles the limit of that key, and only 1,024 later keys evict it.
  A transfer of T seconds is therefore preempted at most log2(T) times. All other requests keep 2 s.

The same two downloads finished after 100 and 102 s, without an abort.

| option | why not |
| --- | --- |
| `Range` requests | Only clients that resume would gain |
| A doubling key for all downloads | Clients behind one proxy are alike, and the latest round changes before the limit suffices |
| Cancelling the pending write | aiohttp keeps the cancelled future, and raises it in the next write |

**Limits.** A download waits 2 s and one read of the model for each request ahead of it, which must stay below its client's timeout.
A slow upload that is repeated delays the others by up to the time that it has already lost, so they may get 503 and retry. With one slot and no spooling, one of the two must wait.

**Cost.** One more read of the model for each preemption. Chunks are copied, and have 64 KiB instead of 1 MiB.

**Tests.** `tests/api/test_slow_transfers.py`. Two tests of `test_model_slots.py` now pass a key with their retries, and assert the same.
