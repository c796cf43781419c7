# Module versions in a state_dict

- **Found by** an independent test of the clients: the `eps` of an observer changed from 2^-12 to 1.19e-07 without training.
- **Cause.** `load_weights` passed no `_metadata`, so PyTorch migrated each module from version 1.
- **Fix.** It passes the `_metadata` of the module's own `state_dict`.
- **Cost and limits.** One more call of `state_dict` per fit.
- **Test.** tests/unit/training/test_adapter_fidelity.py
