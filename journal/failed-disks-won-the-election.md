# Peers with failed disks won the election against peers with slow links

**Found by** CI, after other changes of timing: `test_slow_promises_do_not_start_a_search_for_links` counted 807 messages instead of under 48. The release before fails it on 1 of 8 seeds too.

**How it showed.** 21 of 23 disks hung. Uploads to those hubs missed their deadlines, so the senders reported slow links. Six elections in a row then chose peers that could not write, the two remaining voters never coordinated, and without heartbeats every peer began to search for links.

**Cause.** A peer that cannot lead announced `INELIGIBLE`, which ranks before `SLOW_LINK`, or `SLOW_LINK` if it had measured one. So a voter with a slow link never ranked before a failed disk.

**Fix.** A peer with a storage error announces `FAILED_DISK`, the last rank. A fenced or lagging peer keeps its status, since its site learns of a thin link from it.

**Tried and not kept.** Letting no peer with a hung disk search left 59 messages, from the voters, and did not give the fleet a coordinator.

**Not changed.** A sender still takes a hub's hung disk for its own slow uplink. If every disk hangs, nobody coordinates, and the peers search.

**Cost.** One more value on the wire.

**Tests.** The test above, unchanged, which now passes on 32 of 32 seeds, and `test_peers_with_slow_links_are_elected_before_those_with_failed_disks`.
