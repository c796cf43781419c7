# `model set --file` reported a normal restart as an error

- **Found by** an independent test: a successful command printed "cannot reach the peer's API", and repeated the warnings of `init`.
- **Cause.** New tensors restart the peer that the command polls. The command also printed every warning for the new model, and not only the new ones, as `members` does.
- **Fix.** A command whose change restarts the peers says that it waits for that restart. The error at its timeout still has the cause. Only new warnings are printed.
- **Elsewhere.** `upgrade` had the same message.
- **Test.** `test_class_is_added_without_a_failure_of_inference_or_a_misleading_message`.
