# `recover` locked out a survivor that could not open its store

- **Found by** an independent test of `recover` on real processes. A restored survivor ran on a full disk. The command listed it as lost, and abandoned 5 saved rounds and an acknowledged update.
- **Cause.** A peer listened only once its store was open, which waits for the write of its fence. A hung disk had the same effect.
- **Fix.** A start that takes over one heartbeat opens the port. Until the store is open, the peer closes each connection after its handshake, so it answers nothing before its fence is durable.
  The survey already refuses to continue without such a member.
- **Cost.** `start` refuses too until such a peer is repaired or stopped. Probes count it as running, so its site's catch-up can wait for its turn to import.
- **Limit.** A peer whose disk hangs before it has read its credentials cannot complete a handshake.
- **Test.** `test_survivor_that_cannot_open_its_store_is_not_taken_for_lost`.
