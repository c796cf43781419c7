# An export made a box without a trainer "healthy, still training"

- **Found by** an independent test of [the notice of a missing trainer](site-without-a-trainer-was-healthy.md).
- **Cause.** Every model download counted as contact with a trainer.
- **Fix.** Only a download with the trainers' config counts. `export`, `audit`, `model set` and `Client.get_model_file` already omit it.
- **Not chosen.** Counting no download: a client that only downloads and submits would be named during its first training. So a plain `curl` or `wait_for_model` still counts, and such a box is named after 3 rounds.
- **Test.** `test_export_is_no_contact_with_a_trainer`.
