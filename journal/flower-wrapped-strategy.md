# A wrapped Flower strategy lost round 0 and its config

**Found by** an independent test. With a clipping wrapper or `ServerAppComponents(server=...)`, round 0 was the untrained model of the client, and its config was empty.

**Cause.** The adapter read the attributes of `FedAvg`, with a default of `None`, from the outermost object, and ignored `server`.

**Fix.** Flower's own server initializes the parameters and calls the outermost strategy ([design](flower-apps.md)). Server-side fixed clipping depends on one update only, so each box applies Flower's function to its own. Noise is refused.

**Cost.** None beyond the design.

**Test.** `test_averaging_strategy_matches_flower` with the clipping wrapper, and `test_custom_app_matches_flower[server]`.
