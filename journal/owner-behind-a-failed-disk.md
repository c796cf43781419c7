# An update expired behind a neighbour with a failed disk

- **Found by** an independent check of a client record. The owner voted in every round through that neighbour, but its acknowledged update stayed `deferred` for 17 rounds and expired. New ones got 503.
- **Cause.** An update reaches the hubs through its second holder, and the owner offered it only over direct connections. The earlier tests had two healthy peers behind the failed one, or checked only downloads.
- **Fix.** Once every direct candidate has failed, the owner also offers the update to a hub through other peers, as a repair and a shard already could.
- **Cost.** The copy crosses several links.
- **Test.** `test_updates_of_a_lone_peer_pass_a_neighbour_with_a_failed_disk`.
