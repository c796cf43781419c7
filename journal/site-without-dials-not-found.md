# A site whose peers could not dial each other was found too slowly

**Found by** a simulated restart of a site of 12 whose dials all fail, as they do without a name server, while retesting [the earlier fix](linked-peer-cannot-dial.md).

**How it showed.** In 6 of 6 seeds, a peer lacked the latest round after 60 s. In longer runs, peers that had been found became isolated again, and missed later rounds.

**Cause.** One member searched for the whole run of absent peers, 3 in 8 heartbeats, and kept few of those links. When a link was retired, its peer tried to dial it again, which it could not do.

**Fix.** The other live members divide the absent peers among themselves: the same seeds catch up in 23 to 24 s. A peer whose last link is retired resumes it on the open connection,
and does not retire its own last link. So does a recently isolated peer with its last link to another site: once members searched in every fleet, the one that found
a cut-off site retired its only path (`test_peers_of_a_large_fleet_find_a_single_member_and_keep_the_link`).

**Cost.** Each absent peer is dialled once more in 8 heartbeats. `Link` has one more field.

**Tests.** `test_site_whose_peers_cannot_dial_each_other_catches_up`, `test_peers_that_cannot_dial_keep_their_last_link_when_its_dialler_retires_it`.

## Peers that the latest record lists as live

Members took the absent peers from the latest record. A peer that stopped between a round's liveness check and its download is listed there, so only a random dial found it before the next commit.

**Fix.** Every eighth heartbeat carries the bitmap of the listed peers that no longer respond. That alone left 5 of 24 simulated restarts unfinished after 70 s, against 24 before:
a peer that had been found became a searcher, and could not dial its share. Each share now has two searchers, half of the fleet apart in the order of sites. All 24 took at most 40 s.

**Cost.** Up to 500 bytes in 8 heartbeats for 4,000 peers, and one more dial for each absent peer in that time.

## The search congested a site that had returned

A returned site stays absent from the record until the next commit, so the search continued although the coordinator heard every member. For a simulated site of 32 on 128 kbit/s,
each search was about 65 handshakes, or 12 s of its link in every 16 s, and a peer became isolated again 74 s after the outage. A change to the timing of uploads exposed this in
`test_site_on_a_slow_link_catches_up_after_an_outage`.

**Fix.** No peer searches while the heartbeat's `heard_peer_count` is the size of the roster. That run then had 2 searches instead of 5.
One absent member still keeps the search for the whole site running until the commit, since the heartbeat has no bitmap of the returned peers.
