# A pause advanced a Flower app's schedule

**Found by** an independent test. After 25 empty rounds, a rate that halves every 5 rounds was 0.0156 where Flower has 0.5.

**Cause.** The adapter took the base round for the Flower round.

**Fix.** `FitContext.unchanged_round_count` has the ledger's [unchanged rounds](unchanged-rounds.md) up to the base round, and the adapter subtracts it. Each record commits to that set, so all peers agree, and no format changes.
A peer can hold a model before its ledger has the record. The record's digest then shows whether at most that round was added. Otherwise the count is `None`, and a Flower box skips the round. Waiting for the ledger would have delayed every other trainer too.

**Cost.** After an upgrade, a schedule moves back by the fleet's earlier empty rounds. A Flower round in which no box contributes is repeated. A `model set` still counts as one round, as do empty rounds of store version 7 and earlier.

**Replaced** by [a count of admin rounds](flower-declined-round.md), because the repeated round never ended.
