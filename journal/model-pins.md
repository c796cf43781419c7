# Pins, config, the pause and signing keys

## Problem

Tried as a new user would, one yard with wrong labels took a model from 80% to 67% in one round, and that round went straight to every
inference program. A new learning rate needed a restart of every box. All controls are now fields of a signed `Change`, so they get
the log's order, its catch-up and its early close of the round for free.

## Where a box gets an old round

After two rounds, only 5 replicas have a model. 4,000 pulls of 80 MB are 320 GB from them.

| option | result |
| --- | --- |
| `History.fetch_model` on every box | 4,000 pulls, and 4,000 requests for the record, all to the first replica |
| A target of `ModelDisseminator` | It runs one download at a time, so a pin would delay votes, and each of its rules assumes a round above the held one |
| **A second `Download`, with `ImportPolicy` and `find_upstream`** | Chosen. The replicas take the role of the hubs, and only the sites with that pin count as live, so a pin of one site attaches to a replica directly |

A box serves the pinned model to its neighbours from the stable path, so it needs no third copy on its disk. Receivers verify each chunk, and the
box verifies the file at each round, since the user may overwrite it.

The chunk digests are in the record. With them in the pin, an entry of the log would have 1.5 KB instead of 146 bytes, and every box rewrites the
whole log at each change. So the record comes from the first neighbour that offers the model, and the ancestry verifies it.
A command without an effect commits nothing. `python -m benchmarks.pins log`: 10,000 pins are 1.46 MB, with 0.97 s of CPU for the signatures and
0.05 s for the replay. A pin in every round for a year would be 15 MB per rewrite, and would need an append-only log.

Simulated, 80 MB, period 300 s, from the command to the last box, one run each:

| fleet | moment of the command | seconds | WAN imports per site |
| --- | --- | --- | --- |
| 150 boxes | between two rounds | 26 | at most 1.01 |
| 829 boxes in 300 sites, replicas at 10, 10, 15, 500 and 500 Mbit/s | between two rounds | 31 (median 12) | at most 1.02 |
| 24 boxes, training | 60 s and 20 s before a round opens | 26, 25 | |
| 24 boxes, training | 5 s after it opens, so the pin's round has all updates | 44 | |

The slowest downlink needs 21 s. A run of 4,000 boxes had simulated 3 s after 6 minutes of CPU, and was stopped. It has the same 300 imports, and more hops on the LAN.

## Never an unapproved round

- A fenced or unused store publishes nothing until it has caught up, and so has the pins.
- A stored round can be ahead of the ledger after a stop. It is not published, since a pin may precede it.
- The state file is saved before the path follows a new pin. Otherwise a crash could bring back a ledger without the pin, and with it the latest round.
- A box that was off keeps its old file until the download ends. Deleting it would stop inference for a model that the box was already serving.

## Config

A change carries the whole config, so the values of a base round are those of one entry, and the roster needs no history. They travel in a header of
the model's response, which costs a `Client` no further request.

## Pause

Staying in Prepare, as with a full archive, would publish no plan. But a box that is alone in its site needs the plan's hubs for its second copy, and a
fenced box closes a round only under a plan. So the plan stays, site roots do not upload, and the coordinator refuses batches.

### One archived copy

| option | why not |
| --- | --- |
| An empty round's record names the round with its model | A prune or an expiry would have to read records to learn which models other rounds still need |
| Hard links alone | Each round has other replicas, so a large fleet would share nothing |
| **Hard links, and the replicas of the pause's round for all its rounds** | Chosen. The link count keeps the file while any round is kept, and no prune needs to know |

Placement sees only a round number and the roster, so this covers the rounds of a pause, and no other empty round. A link is made only after the file is
hashed again, or one damaged file would pass from round to round. Symbols encode the record too, so each round still has its own.

## Signing keys

The change names its signer's public key. So `verify_change` needs no roster, as for the admin key, and allows a signer only pins and config. A
prune order, a drain and a removal proof act on that check alone. `apply_changes` then requires the key in the roster of that version, so a revocation leaves earlier entries valid.
