# `recover --inventory` was refused for the stored `--max-staleness`

- **Found by** an independent test of the upgrade and `recover`.
- **How it showed.** A fleet with fewer than 3 survivors could not be recovered if its `--max-staleness` exceeded the limit with the new peers. Lowering it needs a quorum.
- **Cause.** The limit falls with the number of peer ids, and earlier releases had none. The recovery adapted only `--hub-count`. No other setting is validated against the roster.
- **Fix.** The recovery lowers the value to the limit, and says so.
- **Cost.** An update that is older than the new limit expires. That is over 8,000 rounds for 4,000 peers.
- **Test.** `test_recovery_with_new_peers_lowers_max_staleness_to_their_limit`.
