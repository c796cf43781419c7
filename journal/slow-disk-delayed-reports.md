# A peer with a slow disk reported its rounds too late

- **Found by** the promise check's `slow_fsync`: with fsyncs of 2 s and rounds of 3 s, a catch-up took 58.6 s, and one round never reached the stable path.
- **Causes.** A peer reports a round once its state file names it, and each write of that file waited for up to six records in turn.
  Meanwhile the peer held later rounds, and so deleted the one that it was about to report and publish.
- **Fix.** The pending records are written concurrently, still before the state. The reported round and later ones stay, unless the peer has a storage error.
- **Result.** Two runs passed, with catch-ups of 29 s.
- **Cost.** Up to five disk threads at once, and a few more rounds on a slow disk.
- **Tests.** `tests/simulation/test_slow_disk_catch_up.py`.
