# Model check of the commit protocol

## Problem
The earlier model of the design had atomic polls and one roster. The implementation has polls that
accumulate answers over time, ballots with a nonce and no durable proposer state, and acceptor state for one
round only, and the roster can change. `spec/` checks that combination. Figures are from Spin 6.5.2 on one
core of a shared 32-core AMD EPYC VM, one run each.

## A fork in the poll rule
The rule as first chosen: answers count against the roster of a ledger at least as new as their highest
committed round, and H is the highest round that the answers show. A pencil argument said that this was safe,
because the poll's quorum intersects the quorum of the last round that the wiped peer saw. That is false when
that round is the roster change. The first search with a roster change that could wipe a peer of the old roster
failed `MONOTONIC_REPORTS` after 643,628 states, and a search for `AGREEMENT` alone found a fork:

1. Peers 0 and 1 of roster {0, 1, 2} commit round 1, which installs {1, 2, 3}.
2. Peer 1 adopts it, acts in round 2, and is wiped.
3. Peer 1 adopts record 1 again and polls. Peers 2 and 3 are still at round 0. They are a quorum of the new
   roster, and the ledger is newer than their answers, so H = 0. No second poll is due.
4. Peer 1 holds H + 1, so it acts in round 2 again, and two values get a quorum.

A search that wiped only the newly enrolled peer had passed (1,172,179 states). Each role in a roster change
(retiring, staying, joining) needs its own representative among the faulty peers.

Fix: H is at least the round of the record that installed the polled roster. Taking the round of the ledger
that the answers were counted against satisfies that. The old rule remains as `FENCE_IGNORES_LEDGER`.

## Conditions that the rules left implicit
Each has a mutation with a counterexample.

- The version of the polled roster is stored with H. A stored H may outlive a reboot, but not a newer roster.
- A peer's own answer does not count in the poll that sets its H. This matters when a peer discovers during a
  poll that it must be fenced.
- "Holds round H + 1" includes the model. Otherwise a recovered voter and the non-voters are a quorum with no holder.
- Peers of a new roster keep a staged model until the round is decided. S3 obliges only voters.

## State space
The verifier explores 200,000 to 500,000 states per second, so a test can afford about 10 million.

| attempt | result |
| --- | --- |
| 3 peers, 2 contended rounds, a wipe and a reboot of any peer, full polls for intact peers | did not finish in 70 s |
| the same with faults on one representative peer, one-step polls for intact peers, no repeated votes, and holders of old rounds cleared | 2,179,614 states, 4.6 s |

The four reductions were made together, so their separate gains are not known. With a roster change, contention
is limited to one round per configuration, and each of the three rounds is contended in some configuration.
The eight configurations in the tests are listed in `spec/README.md`: 25.2 million states and 74 s of search.
Every counterexample appears within 1.1 million states and 5 s.

Larger searches, run once and too slow or too similar for the test suite:

| bounds | states | seconds | result |
| --- | --- | --- | --- |
| 5 peers, quorum 3, 2 rounds, round 2 contended, 1 wipe | 13,153,537 | 53 | no error |
| {0, 1, 2} to {2, 3, 4}, 2 rounds, round 2 contended, 1 wipe in any role | 10,492,452 | 49 | no error |
| {0, 1, 2} to {1, 2, 3}, 3 rounds, round 3 contended, 1 wipe and 1 reboot in any role | 19,153,332 | 89 | no error |
| the higher of 2 ballots proposes the change, 2 rounds, 1 wipe in any role | 4,408,062 | 19 | no error |
| roster change, 2 rounds, round 2 contended, 2 wipes of any peers | 42,173,845 | 150 | **stopped incomplete** at 3.8 GB, no error so far |

## What else failed
- The witness "a peer that lost a vote votes again" was first required in a configuration with a roster
  change and 2 rounds. A full search (9,399,203 states) showed it unreachable: there H is always at least 1,
  so the next vote is in round 3. It is now required with 3 rounds, and with 2 rounds and one roster.
- Breadth-first search, for shorter trails, does not compile with `hidden` variables.
- A search that hits the depth limit can still print "Full statespace search", so the tests also look for the
  truncation messages.
