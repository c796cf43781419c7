# A crash left `model.json` describing another model

**Found by** a review, and confirmed in the simulator. A box crashed between replacing `model.safetensors` with a pinned round and replacing `model.json`. While it was cut off, the description named the previous model.

**Cause.** The description was rebuilt from the round's record, and most boxes do not store the record of a pinned round.

**Fix.** The description is written and synced under its temporary name before the model is replaced. A start moves it into place if the model has its hash. The box then also keeps that model, instead of downloading it again.

**Cost.** Two more syncs of a small file and its directory for each published model. No vote waits for them.

**Test.** `test_cut_off_box_describes_its_pinned_model_after_a_crash` kills the box, or cuts its power, at each operation after the model's rename.
