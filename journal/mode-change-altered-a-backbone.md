# A restart subtracted a LoRA adapter from the frozen backbone

- **Found by** an independent test with loralib, whose layers merge the adapter in `eval()` and subtract it in `train()`. The factory returned the module in evaluation mode, as `from_pretrained` does. After a restart, the committed backbone had lost all that the adapter had learned.
- **Cause.** `TorchTrainer.fit` loaded the unmerged weights into a module that counted as merged, and then called `train()`.
- **Fix.** Weights enter and leave the module only in training mode: at the load, at the export, and in `get_initial_weights`.
- **Elsewhere.** `export_weights` and `load_weights` leave the mode to their caller.
- **Cost.** None measured.
- **Tests.** `test_mode_of_the_module_does_not_change_a_frozen_backbone` and `test_initial_weights_have_no_merged_adapter`.
