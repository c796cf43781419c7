# Unsupported Flower clients

- **Found by** a review of the adapter: a `ClientApp` or plain `Client` gave an `AttributeError`.
- **Cause.** `FlowerTrainer` did not check its argument.
- **Fix.** Its constructor raises an error that names `NumPyClient`.
- **Cost and limits.** None.
- **Test.** tests/unit/training/test_adapter_fidelity.py
