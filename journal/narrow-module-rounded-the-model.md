# One box with a bfloat16 module changed the fleet's frozen float32 tensors

- **Found by** an independent test. 9,999 of 10,000 frozen values moved towards the bfloat16 grid.
- **Cause.** Loading rounded the base, and the peer subtracted the unrounded base, so the rounding error became an update.
- **Fix.** For a narrower tensor, `TorchTrainer` returns the base plus the change that training has made to the rounded base.
- **Elsewhere.** Any other trainer decides itself what it returns, and the peer cannot tell a rounding from a step.
- **Cost.** Temporary copies of each such tensor. Modules with the model's dtypes take no new path.
- **Test.** `test_rounding_to_a_narrower_module_is_no_part_of_the_update`.
