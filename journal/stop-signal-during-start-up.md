# A stop signal killed a starting peer

- **Found by** a lead from an independent test, which the test below confirmed.
- **Symptom.** `hubfleet run` died of SIGTERM, or exited with 130 on SIGINT, during its start-up.
- **Cause.** Only the event loop handled the signals.
- **Fix.** The entry point installs a handler that exits with 0, before it imports the peer. No store is open at that time.
- **Cost.** None. A signal that arrives while Python loads the entry point still has its default effect.
- **Test.** `test_stop_signal_before_the_event_loop_starts_exits_with_0`.
