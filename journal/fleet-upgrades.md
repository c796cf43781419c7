# Upgrading a fleet without a stop

Each new wire version needed "stop every peer", which nobody can do with 4,000 boxes. The fleet now switches at one signed change, and no release keeps an older protocol.

## What proves the commit

A peer that learns of the commit switches, and can then talk to none of the others. With a bare quorum, that stops the fleet for good. So the proof travels in the preamble.

| option | result |
| --- | --- |
| The signed order | It exists before the vote, and may never commit. The model check starts a release early |
| The record and its voters | The bitmap is unsigned, a box that is many rosters behind cannot count it, and a record's format changes |
| A quorum of signatures | 2,001 certificates and signatures are about 0.9 MB, and that box still lacks the roster |
| The order, from an authenticated sender | A removed box tells a lagging member, which passes it to the whole fleet. The model check finds this |
| The order, and the signature of one peer whose ledger has it | Chosen: 512 bytes. It is the trust of any catch-up, and every receiver judges the witness by its own roster |

The first design made the release a part of the branch, so that a recovery could abandon it. But a store cannot go back, and a returning majority of another wire version
would never hear of the recovery. So the highest committed release wins on every branch, and versions only rise. That also orders the proofs without a clock.

## Staging

The round record could not grow, and one box should not make 4,000 handshakes, so `members` floods a request and merges the reports. Each request runs the staged release's
`run --check`. A cached result was rejected, since a release can break after it has passed. In a simulation of 810 boxes, half of the sites
outbound-only, all reported in 3.0 s, and the asking box received 100 KB. That is about 0.5 MB at 4,000, whose simulation did not start within 15 minutes.

## Measurements

`python -m promise_check run DIR large_upgrades --source .`: 200 real processes under load on one 32-core machine, 25,000 parameters, a site of 20 off. The power cuts are SIGKILL;
only the simulator also drops unsynced writes.

| machine | first switch, a quarter killed | second switch, one informed peer | acknowledged updates included |
| --- | --- | --- | --- |
| Idle, 3 runs | 16.5 to 19.0 s between commits | 21.4 to 29.2 s, with the injected fsync delay and outage | 9,680 of 9,680 |
| Shared, load average 110 to 170, 1 run before the first two fixes below | 45.7 s | 65 s in one peer's log, with the same injected delays | 3,788 of 3,788 |

The shared run also failed `availability` once: a peer needed 40 s for five starts of Python. Most of each gap is 200 such starts on one machine. With 5 peers it was 5.5 s.

## What was wrong at first

- A box without the release made 26 handshakes per second for ever (simulated), since the version check follows a successful dial. A delay per dial left 2.1, and a rate limit 0.5.
- Each restart through the old command line repeated the check. The proof's file now names the last release that has started, which saves one of three starts.
  A flag for the highest proof did not suffice: a box that lacked a later patch release fell back to the first one.
- Three quarters of the members can lack the only dialable one, which stopped the fleet. The command now also needs most dialable members.
- The search for a release that opens a newer store started an uncommitted one while the right one was being reinstalled. Running it only if the proof was lost as well left the same bug for that double fault.
  It now considers only releases with a marker file, which the old release writes just before the switch. A second copy of the proof would need a repair rule, and the
  release in the state file would freeze a part of that format. A box that loses the proof and the marker exits until its release is started by hand.
- One hung check held `members` for 120 s.
- A lost majority without the survivors' release was never suspended. The order's recovery generation now does that.
- Nor was one that alone had the release. An unsigned generation in the preamble would let one stolen box suspend the fleet, so `recover` signs an order for release 0.0.0.

spec/ checks this suspension and a deleted release. It also shows that the suspension depends on the staging check: a lost majority that lacks a release of its own epoch never hears of the recovery.
