# The export of a module with tied tensors did not load as documented

**Found by** an independent test of the fix in ordinary-trainer-input.md: after `init` with a file from `save_model`, as the manual advised,
`load_state_dict(..., strict=True)` of an export raised `Missing key(s)`.

**Cause.** `save_model` stores one name of a tied tensor, and a fleet's models keep the names of round 0. The manual combined that with a loader that needs every name.

**Fix.** The manual's statement stores every name, and names the library's own loader for a file that has one. The fleet cannot add names that it never saw.

**Test.** `test_documented_file_of_a_module_with_tied_tensors_loads_strictly` runs the manual's statement.
