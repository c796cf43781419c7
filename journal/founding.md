# Founding a fleet, and unused directories

## Problem
Release 0.2.4 counted an unused directory from `init` in a poll unless the ledger showed its peer as started. On real
processes, 3 of 5 boxes that were re-imaged from those directories, while the other two were off, became voters at round 0.
One re-imaged box that was cut off reported round 0, and published the untrained model.

Rule S10 says that an unused directory acts only as a founder, or after a quorum of started peers has shown that it never
started. That leaves two questions: what makes "never started" true, and how a founding survives a crash.

## What shows that a peer never started
| option | result |
| --- | --- |
| The `started` bitmap of the records, as before | A late peer votes before any record lists it. The model forks (`VOTE_BEFORE_REGISTRATION`). |
| Fence every late peer until round H + 1 | Not built. It is safe, but a new box would be outside the quorum for up to a round, and the new peers of `recover` could never commit that round. |
| **Chosen:** a store is registered with a quorum before its first promise | Any later quorum has the entry. It costs one write of the state file on each peer, when a peer joins. |

The registry travels in the start-up poll: a generation writes it, and the echoes return what it lacks. A peer that a
committed record lists needs no entry, so the stores of versions 1 and 2 need no migration, and a restart writes nothing more.

## Founding in steps
1. A founder **claims** its store: it saves that the store is no longer unused. It does so once every enrolled peer has
   answered and none knows of a started peer, or on an order of `hubfleet start`.
2. The first registry entries are made only after **every** founder's claim is durable.
3. A founder votes once a quorum has saved its entry.

Before step 2 nobody knows of a started peer, so the founding can be repeated. After it every founder is an ordinary
peer, so any quorum of them continues. An order is the admin's signature of one random process id. Nothing of it is stored.

| other option | why not |
| --- | --- |
| A durable nonce per directory, and a founding certificate that lists them | Not built. A disk image taken while a box waits would keep its nonce, so the certificate could be replayed. It also needs 32 KB for 4,000 peers. |
| Register as soon as a quorum has claimed | A crash then leaves founders unused. With one further loss the fleet needs `recover` although a majority is intact (`EARLY_REGISTRATION`). |
| `hubfleet start` after a recovery whose survivors are no quorum | Built first. It added a step to a documented procedure. Now the survivors vouch: until the first vote one of them is in each registering quorum, so all of them together know every new peer that started. |

## Cost
Simulated, with the default 2 s heartbeat. Median and maximum seconds, from 10 seeds with 5 peers and 2 with 200.

| | peers | 0.2.4 | now |
| --- | --- | --- | --- |
| From the start of all peers until all vote | 5 | 0.6, 0.8 | 0.9, 1.1 |
| | 200 | 1.35, 1.5 | 1.45, 1.5 |
| From the start of a wiped peer until it reports | 5 | 0.35, 0.5 | 0.8, 1.0 |
| | 200 | 0.3, 0.3 | 0.85, 0.9 |

One run with 1,000 peers took 1.7 s and 1.0 s.

## What the model found
- **A unanimous poll is not a snapshot.** A re-imaged peer heard a founder that knew nothing yet. That founder then
  registered and voted, and the last other witness was re-imaged and answered as unused. Now a unanimous generation counts
  only if every waiting process had asked before it began (`NEW_PROCESS_COUNTS`).
- **A generation that outlives its origin** forked in the first model. In the code only the origin counts the answers, so
  the model was wrong. The same trace suggests a real case with 5 peers or more: a peer that saves an entry loses its disk
  and rejoins before the others of that generation have saved it, and the registered peer is then re-imaged before any
  record lists it. It needs two lost disks, one of them within a single generation. A [confirming generation](first-registration.md)
  closes it.
- **A store that is prepared for a move in the middle of its first registration,** then re-imaged, and later restored from
  that copy, forks, since both stores have incarnation 0. The [activation](first-registration.md) closes it.

## What no protocol can do
- If every store that knows of a started peer is lost, the remaining directories are exactly those of a new fleet. They
  found one when all of them run.
- `hubfleet start` with every started peer out of reach sees the same as in a new fleet. That is why it needs the admin key.
- Two started peers and two unused ones, of 5, cannot form a quorum: the unused ones may be re-imaged boxes that committed
  rounds with the fifth. `hubfleet recover` is the way out if the fifth is lost. With an even number of peers, half of them
  would be enough to show that a single unused one never started. Rule S10 asks for a quorum there too.
