# A wiped peer answered 404 for committed rounds

- **Found by** an independent test. Without a quorum, a wiped peer answered 404 for rounds that it had served before.
- **Cause.** `Peer.check_committed` compared the round with the store, which no quorum had confirmed.
- **Fix.** Until the quorum read of its start, a peer answers 503 for a round that it does not know. That also covers a restored disk. It still serves the rounds that it has.
- **Cost.** A future round gets 503 instead of 404 in that time.
- **Test.** `test_wiped_peer_without_a_quorum_does_not_deny_a_committed_round`.
