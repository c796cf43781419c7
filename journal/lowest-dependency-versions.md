# The lowest dependency versions

- **Found by** a review of the libraries: in msgspec 0.19 `DecodeError` is no `ValueError`, typer 0.15 gave tracebacks, and some Python builds lack `os.memfd_create`.
- **Cause.** Only the newest versions were ever installed.
- **Fix.** The minimums are raised, and `make test-lowest` runs them in CI. `memfd_create` comes from the C library.
- **Cost and limits.** One more environment in CI. It runs the API, model and tutorial tests, not the whole suite.
- **Test.** `make test-lowest`, tests/unit/training/test_trainer_lifecycle.py

An independent test then found that typer 0.16 still gives a traceback for a missing argument with the newest click. The minimum became 0.17.5, and
`tests/tutorial/test_usage_errors.py` runs in that environment.

Typer 0.17.5 to 0.21.0 print `\[env var:` in plain help, because they escape it whenever rich is installed. Flower 1.42 requires a typer below 0.21,
so no minimum avoids that. From 0.19 on, clearing `typer.core.HAS_RICH` does, and 0.19 is now the minimum (`test_help_does_not_escape_brackets`).
