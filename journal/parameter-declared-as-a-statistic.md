# A parameter was declared as a statistic

- **Found by** an independent test. A non-persistent buffer was a view of a weight, which then escaped `--max-update-norm`, late updates and momentum.
- **Cause.** `declare_kinds` recognizes a renamed buffer by its address, which the parameter shared.
- **Fix.** That rule skips parameters. A fleet that has the wrong kind now warns in `status`, and `model set` corrects it.
- **Cost.** None.
- **Test.** `test_parameter_with_a_buffer_as_its_view_is_no_statistic`.
