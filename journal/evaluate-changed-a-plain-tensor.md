# `evaluate` could change a plain tensor attribute for good

- **Found by** an independent test, from reading. `module.temperature.mul_(0.5)` in `evaluate` stayed in effect for the training, and accumulated over the rounds.
- **Cause.** `preserve_module` restored which tensor an attribute names, but copied only the values of parameters and buffers.
- **Fix.** The evaluation gets clones of the plain tensors in the attributes, and in their lists and dicts. Tensors in deeper containers are not covered.
- **Cost.** One copy of those tensors during an evaluation.
- **Test.** `test_evaluate_cannot_change_a_plain_tensor_attribute_in_place`.
