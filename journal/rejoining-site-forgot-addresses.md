# A site behind NAT forgot its fleet's addresses when it rejoined

- **Found by** an independent test on real processes.
- **How it showed.** The dialable members had moved long before. The site learned of the undo of its recovery at their new addresses, restarted, and never reached them again.
- **Cause.** A rejoining peer goes back to its provisioned ledger. The simulated operator hid this by giving seeds.
- **Fix.** Before the log of changes is replaced, its dialable addresses go to `data/addresses`, which the peer dials like former addresses until it has rejoined. Keeping a prefix of the ledger is impossible, since no snapshot of the fork's round exists.
- **Elsewhere.** A wiped store or a damaged state file still needs `seeds`.
- **Cost.** One small file after an abandonment, and one more dial per 2 heartbeats while such a peer is isolated.
- **Test.** `test_site_rejoins_after_an_undo_at_addresses_that_it_was_not_provisioned_with`.
