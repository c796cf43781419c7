# Outbound-only sites

**Problem.** Half of the yards are behind carrier-grade NAT. Rounds already committed with such sites, since a dial-back probe
kept them out of the election and requests fell back to inbound links or to the coordinator's heartbeat tree. Reading the code
showed what that left open:

- The inventory refused the same private address in two yards, and every peer dialled those addresses.
- `start` and `recover` call members without forwarding, so they saw no such peer unless it had dialled the asked one.
- The heartbeat tree carried archive transfers through the coordinator.
- A pooled connection is reused for 30 s, longer than some NATs keep an idle flow.
- A forwarding peer's "no route" reached the caller as `RefusedError`, which means that the target is alive and declines.

## The roster

`Member` is encoded as an array, so a further field would change the digest of every stored roster. The sites are therefore
a tuple in `Roster` and `Change`, omitted when empty. Such a peer has an infinite `link_deficits` entry, which reuses the
existing rule for slow sites in the choice of model sources, symbol encoders and remote copies.

## Routing

| option | why not, or result |
| --- | --- |
| The heartbeat tree alone | Measured below. It has no routes before a fleet is founded |
| Flood each site's current connections | Not built: every peer would store 150 entries, and each new link would carry them |
| Flood a lookup for each request | Not built: about 20,000 messages per request among 4,000 peers |
| **Rendezvous peers derived from the ledger** | No lookup and no gossip. Two gateways of the site each keep three connections |

Two peers with different ledgers can derive different rendezvous peers, and without commits nobody replaces failed ones.
The heartbeat tree remains as the fallback. Without quorum contact the partition gossip already floods the set of members, so
the neighbour that first reported a member is a route to it, at no further traffic.

Simulated: 44 peers in 16 sites, half of them behind a NAT that drops flows after 8 s; 100 requests from random peers to random
peers behind NAT, in an idle fleet; one run each. Idle traffic counts frames, without TLS and TCP headers.

| variant | failed | over 1 s | forwards per request: mean, most | through the coordinator | idle bytes/s of a site of 8; of 1 |
| --- | --- | --- | --- | --- | --- |
| No NAT | 0 | 0 | 0 | 0 | 2,981; 636 |
| **As built** | 0 | 0 | 1.9, 4 | 13 | 1,539; 517 |
| Without rendezvous peers | 0 | 0 | 3.3, 8 | 53 | 1,517; 515 |
| Without keepalives on pooled connections | 9 | 39 | 8.8, 134 | 17 | 2,258; 781 |

The count of forwards includes those of concurrent requests. A site behind NAT has less idle traffic because it gets no inbound
links. Only its own end sends the keepalives, so the idle timeout still closes the connection. Without the gossip's routes,
`start` counted 4 of the 6 running peers in its test. The guess that `recover` needs them too was wrong: its test passes
without them, probably because a candidate coordinator builds a tree without a quorum.

A request to a site without power first failed after 10.3 s, since each route waited on its own stale connection. A connection
from behind NAT that has missed its keepalives is now no route, which gives 5.3 s, about the timeout of a dial.

`recover` could remove running peers. 14 s after 39 of 40 dialable peers lost power, its survey missed 2 of 3 peers behind NAT in
1 of 3 simulated runs: they were still scanning for the last dialable one. A survey that misses such a member now waits until the
scan has run for 16 heartbeats, and asks again. The first survey after a partition of 9 peers takes 25 s without NAT, 38 s with
it, and 63 s with this wait. The wait ends about 45 s after the loss of the quorum.
It stays for small fleets too. A scan takes 8 heartbeats at any size, so the only saving is the second scan, which is the margin against removing a running peer.
The survey then slept for 13 s more, since the reports from before the wait named links to the other side. It now asks again first, and takes 46.5 s instead of 59.5 s (simulated).

## Rounds on real processes

24 peers in 12 sites, compact, on 32 idle cores. The 5 slow sites are behind nftables masquerading with a conntrack timeout of
10 s. Both fleets ran side by side, alternately with and without NAT. Every update was in its first round.

| fleet | measure | without NAT | with NAT |
| --- | --- | --- | --- |
| 80 MB, back to back | median round, s | 9.41, 9.20, 9.29 | 9.13, 9.03, 9.07 |
| | latency p99, s | 9.83, 9.95, 9.97 | 10.09, 9.95, 9.81 |
| 4 MB, a period of 15 s, so that flows are idle | latency p50, s | 1.22, 1.06, 1.10 | 0.95, 1.00, 1.12 |
| | latency p99, s | 4.22, 5.19, 5.03 | 3.72, 4.08, 4.51 |

A round's data needs no forwarding: uploads go to dialable hubs, and models return over links that the site has dialled.

## What stays, and what cannot work

- **An outbound-only peer is a hub as a last resort.** One such site may be a majority by itself, and promise P5 then applies.
- **The dial-back probe stays** for an undeclared NAT or a closed port, as fleets of release 0.3.0 may have. Declared sites skip it.
- **A box that knows no dialable address is lost.** Random seed 1600000288 (5 to 30 peers) wiped a one-box site after every dialable
  member of the first roster had been removed or readdressed. The fleet dials any other peer in that state. No protocol can reach
  this one, so the operator gives it a [seed address](wrong-last-address.md). A hop from behind NAT counts
  as connected only if the box's roster has the address.

## A recovery whose survivors are all outbound-only
**Problem.** Random seed 1720000339 (`--peers 5:12`, at `28a93fa1`) lost every dialable site, and recovered through the one box behind NAT. The lost majority returned and committed 15 rounds of its own.
It is suspended at its first contact with a survivor, but only the lost peers dialled, and they cannot dial such a survivor. They do not know the peers that were added later.

**Decision.** The survivors of such a recovery dial the lost dialable peers, one every 2 heartbeats, [also after a handshake](undone-recovery-behind-nat.md). The admission already sends the recovery to any removed peer.
This has no end, since a lost site can return at any time. It costs a survivor one failed connection attempt per 4 s. Dialling after every recovery was rejected: it would add that traffic where the lost peers find a survivor by themselves.
`spec/epochs.pml` already allows any contact between two peers. `test_lost_majority_is_suspended_although_it_can_dial_no_survivor` fails without the dials.
