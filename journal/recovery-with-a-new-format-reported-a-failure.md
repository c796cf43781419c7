# A recovery that kept a voted `model set` reported a failure

- **Found by** an independent test: `recover --yes` exited with 1 and "unfinished", although it had taken effect.
- **Cause.** The recovered ledger has another model format, so its source restarts before it answers, and so may the asked peer. The same holds for a recovery that goes back to a model of an earlier format.
- **Fix.** The installation is idempotent: a source whose ledger has that signed change saves its state and confirms it. The command repeats it for up to 60 s. A refusal by the source is now 409, and is not repeated.
  Answering before the restart would be wrong, since only the next `Peer` makes the recovery durable.
- **Elsewhere.** Any other change is polled, and its outcome follows from the ledger.
- **Cost.** If the asked peer dies during the installation, the error comes 60 s later.
- **Tests.** `test_repeated_installation_confirms_a_recovery_that_keeps_a_voted_replacement` and `tests/unit/test_recovery_installation.py`.
