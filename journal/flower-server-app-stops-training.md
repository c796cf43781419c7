# Valid Flower apps never contributed

**Found by** an independent test. Every round was empty if the `serverapp` used its `grid`, wrapped its strategy or overrode `start`, or if a reply omitted its local tensors, as in FedBN.

**Cause.** The grid was `None`, only the inherited `start` was intercepted, and a reply needed every tensor.

**Fix.** The `serverapp` gets a virtual grid, and its own loop is tested in full ([design](flower-apps.md)). An omitted tensor is unchanged. Later messages have only the arrays of the reply, in its order, as in Flower: sending all of them would reset the client's local layers in each round.

**Cost.** After a restart, the first messages have all tensors again.

**Test.** `test_custom_app_matches_flower`, `test_custom_app_is_refused_with_the_reason`.
