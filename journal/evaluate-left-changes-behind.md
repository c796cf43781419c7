# `evaluate` left three kinds of changes in the module

**Found by** an independent test of `TorchTrainer`, whose manual says that the module is restored.

| what `evaluate` did | effect | cause |
| --- | --- | --- |
| peft's `merge_adapter()` | The adapters never trained again, without an error | Only the containers of `nn.Module` itself were restored, and peft lists the merged adapters in its own |
| Merged into a backbone that hooks keep out of the `state_dict` | The backbone grew in every round | Parameters were left to the next load |
| `remove_parametrizations` | `train` failed on every box | It deletes a property of the module's class |

- **Fix.** All built-in containers among the attributes, the parameters outside the `state_dict`, and the properties of parametrized classes are restored too.
- **What stays.** Objects inside those containers, and other objects that a module refers to, are not copied. A deep copy fails for a pruned module.
- **Cost.** During `evaluate`, a copy in main memory of each parameter that the `state_dict` omits.
- **Tests.** The three tests `..._restored_after_evaluate` in `tests/unit/training/test_pytorch_adapters.py`.
