# Colliding metric names in the adapters

- **Found by** an independent test of the clients: a Flower client reported 5 values, and the record had 3.
- **Cause.** Both adapters assigned a prefixed name without checking that it was unused. The loss of Flower's `evaluate` also replaced its metric `loss`.
- **Fix.** `assign_unique_names` repeats the prefix, independently of the order of the metrics.
- **Cost and limits.** None for names that did not collide.
- **Test.** tests/unit/training/test_adapter_fidelity.py
