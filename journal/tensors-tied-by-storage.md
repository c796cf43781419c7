# Tensors that are tied through their storage failed every trainer

**Found by** an independent test of the fix in ordinary-trainer-input.md, with `head.weight.data = embedding.weight.data` and a file from `save_model`.

**Cause.** `load_weights` recognized an alias by the identity of the tensor, and `save_model` by its memory.

**Fix.** A missing name is accepted if a loaded tensor has the same device, address and size. **Cost.** None.

**Test.** `test_tensors_may_be_tied_through_their_storage` in `tests/unit/training/test_adapter_fidelity.py`.
