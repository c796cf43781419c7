# Repair, verification and load of the archive

Release 0.2.4 treated every silent holder as lost after two round periods, hashed up to 1,024 models inside one request, and took one holder from
each site whatever its size. On real processes (`tests/cluster/test_archive_repair.py`):

| situation | 0.2.4 | now |
| --- | --- | --- |
| One of 5 sites is off for 12 rounds | Its old rounds are copied to other sites | No old round is copied |
| One of 5 sites hears no other | Its boxes copy each other's rounds | No round is copied |
| A box returns after 40 rounds, and a disk reads 4 models per request timeout | The surplus copies are still there after 60 s | Released; the whole test takes 16 s |

## When to repair

`hears_quorum` alone is too weak: it stays true for 13 s after a cut, and a LAN copies a lot in that time. An outage is therefore measured from the first
failed request to the **latest time at which a quorum was heard**, and counts only beyond one failure timeout, for which a cut-off coordinator still claims its quorum.
Failures are discarded while no quorum is heard, so a heal starts no repair either.

| grace period | why not |
| --- | --- |
| A fixed 6 hours | A fleet with rounds of seconds, as in every test, would never show a replacement. |
| A number of committed rounds | Back-to-back rounds of 50 ms use it up during a reboot. |
| **45 times round period + collect timeout, at most 6 hours** | Chosen. The assumed site outage of the scale benchmark has a median of 10 minutes. |

A round with fewer than 3 reachable copies gets substitutes up to 3, not 5, since the absent holders usually return. With a share p of the boxes off at random,
that is about 10 p^3 of the rounds (computed): 1 in 100,000 for p = 1%, and 16% for p = 30%.

No protocol can keep a round whose every copy is destroyed before one transfer ends. More copies only change the probability, at a linear cost in disk space.

## Verification

Smaller requests would still fail on a slow enough disk, or with 20 neighbours asking at once. So a request now hashes nothing. It queues the work and reports the state of each copy,
and names the age that a verification may have. A repeated request finds the finished work, which also makes the hand-over before a removal incremental.
A hash is followed by a pause of twice its duration, which needs no knowledge of the disk's rate. The same rule for fetches counted round trips and the waits for a new round's
download as load: on idle 100 Mbit/s links, 60 models of 100 KB were not done after 120 s (simulated). A fetch now counts only the model's time at the stated link rates.

The answer per round (kept, pending, no source, declined, refused) replaced the limits that each requester cached for low, lagging and leaving peers, and their probes.

## Load

| option | why not |
| --- | --- |
| Choose the sites among the next 12 peers of the ring only | Bounds the load, but with sites of 90 and 10 boxes 0.9^12 = 28% of the rounds are in one site (computed), where none need be. |
| Weighted rendezvous hashing | Moves every existing copy, and gives a peer thousands of partners to check on. |
| Give the ring's entries their holders one entry after another, with a limit per peer | One added box moved 9.8% of the copies in the first fleet below. |
| **The same, nearest pairs first** | Chosen: 7.9%. Where no limit binds, it is the old placement. |

Computed over 20,000 rounds, or 100,000 for 4,000 peers. The load is the fullest box against the mean.

| sites | load in 0.2.4 | load now | sites per round | copies that move at the upgrade | for one added box | for one removed box |
| --- | --- | --- | --- | --- | --- | --- |
| 40, 30, 20, 9, 1 | 20 | 2.46 | 4 or 5 | 25% | 7.9% | 2.5% |
| 90, 10 | 4.4 | 2.49 | 2 | 4.6% | 6.7% | 2.4% |
| 99, 1 | 20 | 2.36 | 1 for 88% | 17% | 3.0% | 1.8% |
| 4,000 boxes in 300 sites | not computed | 1.66 | 5 | none of 300 rounds | 0.09% | 0.08% |

The limit and a second site can conflict: with 99 and 1, a second site puts every round on one box. The limit wins, since that box would fill and then hold no new round anyway.
The limit is 12 entries and not 15, because rounds are hashed to entries: at 15, half of the fully loaded boxes would be over 3 times the mean.

A round whose entry was a removed peer is now hashed again. Passing it to the next peer on the ring made the load uneven after removals. The price is that a removal moves up to
twice the removed peer's share. A search asks the holders under earlier rosters and versions next, so a copy can be read before it has moved. The table for 4,000 peers takes 0.06 s to build, and 0.4 s at worst among the
fleets tried.

## The repair rules in detail

Each holder that hears a quorum checks on the other holders every half round period, or every 4 heartbeats if that is longer.
A round that more than 5 peers have declined, as in a lagging site, is checked only every 60 heartbeats while its 5 confirmed holders stay live.

| finding | repair |
| --- | --- |
| Fewer than 3 copies of a round can be reached | Substitutes fetch it at once, up to 3 copies, the rarest round first |
| A running holder lacks its copy, or a holder is removed | The holder or its successor fetches it |
| A holder cannot be reached | Substitutes take its new rounds. They take the old ones after 45 times `round-period` + `collect-timeout`, and at most 6 hours, which is the default. |
| A holder's disk fails a read or a write | None of its copies counts until it has verified it again, from the device. Substitutes take those that it can neither read nor replace, and it reads a damaged file again at least every 30 heartbeats. A disk that hangs for 30 s counts as unreachable. |
| A holder's disk is full, or it has not held the latest round for 4 commits | Substitutes take the rounds that it lacks |

A peer fetches one round at a time, and hashes one at a time. Except for a new round or one with fewer than 3 copies, it then pauses for
twice as long as the hash took, or as the stated link rates need for the model. A site's fetches pass through one of its peers, wait for the download of a new round, and back off when their chunks meet other traffic. Each holder
verifies its copies in turn: one for each of the checks above, or as many as cover its archive in 7 days.

All other peers delete a round once its holders have confirmed it. A round that stays unconfirmed for 16 rounds is counted in
the metric `hubfleet_unarchived_rounds`. Every peer that has it then keeps it and offers it to the holders, while later rounds
are deleted as usual. If the count does not fall, no running peer has an intact copy:
[restore the round](../docs/runbooks.md#a-round-is-missing), or prune it. With 4,096 such rounds, deletion stops.
