# `recover` overwrote the last intact copy of the latest model

**Found by** an independent test of the fix in recovery-with-a-damaged-model.md: the survivor's round file was damaged, and its `data/model.safetensors` was intact.

**Cause.** A report looked only in the store. The recovery then published an older model over that file.

**Fix.** If a model fails its verification and the published file matches its manifest, the peer stores that file as the round's copy. Two tests of a model that is
damaged everywhere now damage the published file too. **Cost.** One read of that file for each damaged model.

**Test.** `test_published_model_replaces_the_damaged_copy_of_the_latest_round` in `tests/simulation/test_recovery_leftovers.py`.
