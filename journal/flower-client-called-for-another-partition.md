# Every box trained on partition 0

- **Found by** an independent test of the [Flower check](flower-apps.md), which had caused it. A `client_fn` app without `initial_parameters` that cached its data in a global trained to 0, 0, 0 instead of 5, 7.5, 8.75, without an error. With the cached partitioner of Flower's quick starts, all boxes but one failed.
- **Cause.** The server asks a client for round 0, and the start of the trainer answered with the real client, as partition 0 of 1.
- **Fix.** A box answers with zeros in the fleet's layout, so its client first runs in `fit`. Only the process that creates round 0 asks the client. The box's own partition would not do: the partition count of a wiped box is out of date at its start, and `run --check` would load the data.
- **Elsewhere.** No other call reaches the client before `fit`.
- **Cost.** None.
- **Test.** `test_client_is_first_called_with_the_partition_of_its_box`.
