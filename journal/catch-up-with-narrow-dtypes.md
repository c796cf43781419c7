# A catch-up downloaded a delta of up to 8 models

**Found by** an independent test of the data path.

**How it showed.** On a link that carries the model in 32 s, a peer that had missed one round needed 68 s with bfloat16, and over 200 s with int8.

**Cause.** A peer with the parent model always chose the delta, which is float32 or wider. `init` computed its link bound from the model file.

**Fix.** Once a round has a record, its delta is used only if the site lacks no more of it than a model's size. Both cases now take 34 s. The link bound and the upload time in the
warnings use the size of an update.

**Cost.** The part of such a delta that has arrived by then is discarded.

**Tests.** `test_narrow_dtypes.py`.
