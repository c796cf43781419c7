# A transposed copy of a tied tensor is rounded differently

**Found by** an independent test of the trainers. With bfloat16, about 30% of the values differed, by up to 0.001. With 8-bit batches the difference was 8e-6.
It did not grow in 40 rounds, since the trainer loads one copy over the other.

**Cause.** The dither and the groups of an 8-bit batch depend on the flat index.

**Status.** Open, and no fix was built. A model file does not say that two tensors are views of one. A dither that depends on the values instead would
cover 16-bit tensors but not the groups, and would change the arithmetic that all peers must share.

**Test.** `test_transposed_copy_of_a_16_bit_tensor_stays_equal` is expected to fail.
