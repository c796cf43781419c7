# A holder that was one roster version behind dropped its new pins

- **Found by** reading the hand-over. In the simulator, such a holder confirmed a pin, and no longer had it after its catch-up.
- **Cause.** Every roster change clears the pins, and the request required only a ledger that had reached the pinned rounds.
- **Fix.** Its branch includes the sender's latest change, so the holder answers `PENDING` until it has that roster.
- **Cost.** A removal waits for that catch-up.
- **Test.** `test_holder_that_is_one_roster_version_behind_keeps_a_confirmed_pin`.
