# A cancelled task continues if a request fails at the same time

**Found by** a traceback in a peer's log during the promise check: "Task exception was never retrieved", for a copy that had been cancelled.

**Cause.** `asyncio.gather` accepts a cancellation, and then raises the exception of a child that had failed in the previous iteration of the event loop.
The caller of `run_concurrently` got an `OSError` instead of `CancelledError`. Loops that retry until they are cancelled, such as the sender of a shard to a
hub that has been replaced, could therefore go on, and an `asyncio.timeout` around such a call could be lost. Only the traceback was observed.

**Fix.** `run_concurrently` raises `CancelledError` if its caller was cancelled during the call. `asyncio.wait_for` of Python 3.11 drops a cancellation in
the same way when its task has just finished, so its only use is now `asyncio.timeout`. `run_until_first` uses `asyncio.wait`, which is not affected.

**Cost.** None.

**Test.** tests/unit/test_tasks.py
