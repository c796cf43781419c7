# `recover` gave up round 0 although every box had its model

**Found by** an independent test of `recover`, which listed round 0 as missing once its holders were lost.

**Cause.** Only a peer whose ledger is at round 0 read the provisioned `initial.safetensors`.

**Fix.** If no survivor has an intact copy, the survey has one of them archive the round from its genesis and that file. The archive's repair makes the other copies.

**Cost.** A survey without `--yes` can write this one round.

**Test.** `test_initial_round_is_restored_from_the_provisioned_model`.
