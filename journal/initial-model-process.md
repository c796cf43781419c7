# The process that creates round 0

- **Found by** an independent test of the clients: `cluster up` hung if the factory started a thread, and used the synthetic model if it called `sys.exit(0)`.
- **Cause.** The interpreter joined the threads at its exit, and a missing file meant that the trainer had no initial weights.
- **Fix.** The process ends with `os._exit` and always writes a file. Its process group is killed, at the latest after 300 s.
- **Cost and limits.** The exit handlers of the factory do not run, as in a peer.
- **Test.** tests/unit/training/test_trainer_lifecycle.py
