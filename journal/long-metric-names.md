# A metric name of 65 characters refused every update

- **Found by** an independent test of the clients. Every round was empty, no document stated the limit, and the error did not name the metric.
- **Fix.** The documents state the limit, and the error names the metric. The limit stays, since it bounds the size of manifests and of the request line.
- **Test.** `test_refusal_of_a_long_metric_name_names_it`.
