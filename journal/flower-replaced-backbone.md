# A Flower client with partial replies missed a replaced backbone

**Found by** an independent test, as a lead from the code.

**Cause.** As in Flower, messages omit the arrays that the last reply omitted. A `model set` with the same layout keeps the trainer, which went on omitting them.

**Fix.** The adapter keeps a checksum of each omitted array, and sends the whole model when one has changed.

**Cost.** Three checksums of the omitted arrays in each round. **Test.** `test_client_with_partial_replies_receives_a_replaced_backbone`.
