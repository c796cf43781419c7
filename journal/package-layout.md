# One job per package, and standard names

## Problem
`peer/` held the composition, the coordinator, roster changes, recovery and the update API. `distribution/` held the
round store, the dissemination, the archive and the stable path. The layer test compares packages, so it allowed any
import inside these two. "Holder" meant an update's replica, the peer with a batch's shard, and an archive replica.

## Where the composition goes
Fifteen modules took `PeerComponents`, which made a cycle with `peer/` for each one that left it.

| option | result |
| --- | --- |
| Explicit dependencies everywhere | Done for `Updates` only: 8 dependencies cost about 20 lines. The modules of `coordinator`, `membership` and `recovery` use about 60 more, which would cost an estimated 150 |
| Import the type under `TYPE_CHECKING` | Not tried. The cycle stays, and the layer test rightly counts it |
| **Chosen:** `components.py` is a layer of its own | What it constructs is below it, and its users are above it. Those users can still reach every component |

## Modules that are not where their name suggests
| module | reason |
| --- | --- |
| `aggregation/vector_store.py` | Relays and hubs use it, and `updates` uses them. Only a split could move its durable part |
| `aggregation/admission.py`, `spec.py` | `cross_check.py` repeats the coordinator's computation, and relays use it too |
| `updates/drain.py`, `archive/drain.py` | `components.py` constructs them, and `membership` is above it |
| `recovery/scatter_gather.py` | The bootstrap uses it too, and `membership` already depends on `recovery` |
| `dissemination/latest_model.py` | It reads through the disseminator. Passing the bound method would have bypassed a fault test's patch of that method |
| `api/admin_client.py`, `api/recovery_client.py` | The user documentation names these modules |

## Names
- `replica` is a peer with a copy of an update or, in `archive`, of a round. A `shard_owner` has chunks of a batch.
  The HTTP API, the commands and the log messages keep `holders`.
- `Draft` is `CandidateDelta`, and its variables are `candidate`. With `candidate_delta` and `checksum_calculator` as
  variable names, the renames added 114 lines to `src/` through wrapping; with the shorter names, 80.
  The disseminator already had a `set_candidate` for the proposed record, which is now `set_proposal`.
- `Vector` is `WeightedSum`. The word "vector" remains for the flat array of values.
- `GetMembers` is `ReadInputs`. A message's class name is on the wire, and this one has the same length, so frame
  sizes and the timing of every simulated seed are unchanged.

## Verification
Constants in `src/` are the same before and after, except for a module path. Every message or struct with a renamed
field is encoded as an array. With the old wire id of `ReadInputs`, ten seeds give the same frame headers at the same
times, and the same callback count.
