# Round 0 counted a LoRA adapter twice

- **Found by** an independent test of [an earlier fix](mode-change-altered-a-backbone.md), which had caused it. A module that computed 3 gave a round 0 that computed 5.
- **Cause.** `TorchTrainer` loads in training mode, but `save_initial_model` wrote a module in evaluation mode with its adapter merged.
- **Fix.** It writes the weights of training mode, and then restores the mode of each submodule.
- **Elsewhere.** `export_weights` and `load_weights` still leave the mode to their caller, who controls both sides.
- **Cost.** None.
- **Test.** `test_initial_model_has_no_merged_adapter`.
