# The rounds of pins, config changes and pauses counted as training

- **Found by** an independent test on real processes. With `--keep-rounds 10 --max-staleness 12` and a period of 300 s, 14 `config set` commands of a signing key committed 14 rounds in 37 s.
  The previous trained model then answered 410, and an update for the latest one 422. A single pin during a training lowered its weight to 0.71, and a pause expired every rollback target.
- **Cause.** Retention, the staleness window and the weight all subtracted round numbers, and every change commits a round of its own.
- **Fix.** A round is *unchanged* if it includes no update and has its parent's model. The ledger keeps one bit per round (`UnchangedRounds`), and each record commits to its digest.
  - A weight counts only the other rounds. The record stores the number of unchanged rounds for each base round, so `rounds` and `audit` need no other record.
  - `--keep-rounds N` keeps the last N rounds as before, and also the last N trained ones. Each earlier setting keeps what it had kept at its end. Round 0 is not trained.
  - The window does not count the round of any signed change. It must follow from the roster alone, since a prune derives from it which records stay, and a peer that skips rounds has only the signed changes.
    It never exceeds the length whose settled keys fit into a frame, which is 8,256 rounds at 4,000 peers.
- **History stays.** A record of an earlier release sets no bit and lists no count, so its weights and expiries are those that it had. The window's rule starts with the first change that has `ends_legacy_rules`.
- **Rejected.**
  - Counting only trained rounds towards `--keep-rounds`: a fleet without updates would keep every empty round, and fill its disks.
  - A limit on a key's early closes: 300 `config set --site` would take a day, or else still use up the window, and the admin key had the same effect.
  - `extends_window` of store version 4: the window snaps back with the first ordinary round, which a training outlasts.
  - The bitmap in each record: it grows with `--keep-rounds`, and an evaluator's pin after each round defeats a run-length code.
- **Elsewhere.** A timeout's empty round lowered weights and expired models in the same way, and is covered. It still counts towards the window, since it takes a whole period, as do the rounds of a pause.
  The check of a pin against expired rounds moved from the replay to `Ledger.build_roster`, which has the bitmap. Statistics already used the model's hash.
- **Cost.** Up to 2N models instead of N, if the last N rounds are all unchanged and outside a pause. The state file grows by 1 bit per round, 13 kB a year at the default period, and a record by 35 bytes.
  A checker of weights must subtract the new field `unchanged_round_count`.
- **Tests.** `tests/unit/core/test_unchanged_rounds.py`, `test_burst_of_config_changes_costs_no_model_and_no_weight`. The simulator derives all three rules from the adopted records on every seed.
