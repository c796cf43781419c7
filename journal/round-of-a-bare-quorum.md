# A round that a bare quorum had stored did not survive a minority

- **Found by** the design of the [symbols](erasure-code.md), which listed it as a limit. A review inferred the case of small fleets below. Both were then shown in the simulator.
- **How it showed.** With 13 of 25 peers running, each stored 788 symbols of a round, and a minority of 12 leaves one of them. With the other 12 live on low disks, the margin was -6, although the documented limit was "under 56%".
- **Cause.** The quota was capped at 10 models for the fleet, since symbols stay for ever. And it was sized by the record's live peers, which include those that store nothing: low disks, and sites that skip rounds.

## The fix

Each heartbeat response has two more flags, and each record counts them.

- `unencoded_peer_count`: the live peers without symbols of round - 2. That is the round whose copies this record frees, so every peer that stored it still has it whole.
  If a minority would leave too few symbols, each of them encodes enough, up to the whole round, before it deletes its copy.
- `incomplete_peer_count`: the live peers that lack symbols of an older round. Once the others alone survive any minority, each peer truncates its files to the old cap. A prefix of a file's symbols is a valid file, so that needs no traffic.

On 21 real processes with 11 running, a round's margin was -1 before and is 0 now. Its files went from 1,056 symbols to 931 after the others had returned.

The surplus is written only above twice the disk's reserve, and a low disk gives it up.

| option | why not |
| --- | --- |
| Size the symbols by `Commit.voters` | They are always a bare quorum, so every round would cost a model on every voter |
| Remove the cap, and keep the symbols | An even partition of 4,000 boxes would cost up to 23 GB per box and day, for good |
| One peer surveys the fleet for each round | 4,000 connections per round, and a second message to each holder |
| One flag for both purposes | After a large addition, every new round would get a surplus for as long as the backfill lasts |

## Fleets of 7 to 10

They have no symbols, and a minority of 3 or 4. A round is archived with more copies than that, and a copy moves only after 5 others are verified. But a removal waited for only 3, so a minority could have all of them until the repair.
It now waits for one more than the next roster's minority, if so many staying peers take a copy. With full disks it still accepts 3, since a refusal would create no space.

## What no design covers

- **An addition.** 20 members can add 19, and a minority of 19 then leaves one old box. Only the whole history on every old box would survive that, so a new box counts towards the minority until it has its symbols, as a wiped one does.
- **Disks without space.** One survivor needs a whole round.

## Cost

Nothing is written while about two thirds of the members store each round. Below that, a peer writes each round's symbols twice, and at a bare quorum that is one model per round. A peer's entry in a heartbeat response has 2 more bits, and a record two counts that are omitted at 0.
A removal from a fleet that keeps 7 to 10 members waits for one or two more copies of each affected round.

**Tests.** `tests/simulation/test_surplus_symbols.py`, `tests/simulation/test_small_fleet_removal.py`.
