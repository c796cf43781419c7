# Recovery from a lost majority

## Problem

A fence ends only with a commit, so a fleet with fewer than a quorum of intact stores stopped for good. In a fleet of 3, one wiped
disk was enough. The only way on was `export` and a new `init`, which lost the round numbers, the update states and the pending updates.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A new fleet id and CA, with a genesis at round H + 1 | It isolates the old side perfectly, but every survivor needs new credentials: up to 1,999 copies to boxes, during an outage. |
| Offline: stop each survivor, collect a report, sign one file, apply it to each | Stopping gives the freeze for free, but takes two visits to every box, and a forgotten box is silently left out. |
| A signed smaller quorum for one round, then ordinary Paxos | Phase 1 would find the voted value by itself. But every rule that reads the roster would need a second roster, and fenced survivors still could not vote. |
| One signed record, adopted without votes, in a single step | A survivor that misses the step is in the new roster, yet free to follow a returning majority. It then reports other hashes for the same rounds. |
| **Online, in two steps: freeze, then one signed record** | Chosen. One command through one peer, and the ordinary catch-up spreads the result. |

## Decisions inside it

- **The freeze is a fence plus a lineage id**, stored in the state file. The guard is in `PeerContext.adopt`, which every path to a new
  ledger goes through. The first idea was a counter. With it, two attempts that are interrupted and reach different survivors
  get the same number, and a peer frozen by both would accept either. So the id is random, and a new freeze replaces the last.
- **The voted record with the highest ballot is kept**, as phase 1 would. It may have been announced, and if it was not, committing it
  is harmless. A test commits a round on the 4 lost peers only, and finds its hash after the recovery.
- **Fences end with the recovery.** A forgotten vote belongs to the old lineage, in which no member will act again. A fence that arises after
  the freeze stays, since the store may be a restored copy of the frozen one.
- **The old side halts.** Locking it out protects the survivors, but its trainers would go on with a forked model and no error. The
  lock-out message therefore carries the signed recovery. A majority that reaches no member cannot be stopped by any protocol.
- **A lost latest model does not roll the ledger back.** Survivors may have reported that round, so it stays, and the recovery's record
  names the newest surviving model.
- **Round numbers are not skipped** to avoid reusing those of abandoned rounds: the survivors cannot know how many there are.
- **There is no command to cancel a freeze.** It would be safe only if no unreachable peer had installed the recovery.

## What went wrong

- `is_history_complete` was computed from the survey after the freeze, in which every survivor is fenced, so it was always false. The
  3-peer test found it. It now uses the survey before the freeze.
- A frozen peer one round behind would have been offered the next commit of the old lineage, and refused it for ever. Found by reading:
  catch-up now sends a snapshot across a recovery.

## A slow survivor was taken for lost

`test_survivors_continue_and_a_returning_majority_halts` failed once under load. That run was not traced, so it is unknown which
of the causes below it had. CPU load alone did not reproduce it: 54 runs passed, with 4 to 6 copies on one or two cores. Stopping random
processes of the test for 0.1 to 2 s (SIGSTOP; its request timeout is 1 s) did.

| failures in 30 runs with such pauses | before | after |
| --- | --- | --- |
| The survey listed a running survivor as lost | 6 | 0 |
| An audit failed. In all 5 later cases, it found 2 of a round's 3 holders | 1 | 5 |
| An update never committed | 0 | 1 |

The first is a defect: one timeout decided. With 3 survivors the command refused, but with more it removed the slow one permanently, even
one that had answered the first survey. The survey now asks a silent member twice, and the command stops if a survivor of the first survey
misses the freeze. A recovery of 60 real peers, half of them silent, takes 21 s instead of 11.5 s.

The other two are documented behaviour, and were left. A holder that does not answer confirms no copy. The update had missed its round,
and both copies were on lost peers: the test's `verify_history` does not wait for the updates that it submits itself.

## Checks

`tests/simulation/test_recovery.py` loses the majority at a random instant, mostly with votes in flight. It wipes a survivor, interrupts
the operator, cuts the power of two survivors just after the installation, and lets the old side return. 200 seeds passed
(`HUBFLEET_RECOVERY_SEED_COUNT=200`). These runs use their own assertions, since the checkers of P1 and P2 forbid what a recovery does.
The freeze is not in the model under `spec/`.

With one attempt per member and 1,000 simulated peers, half of them silent, both surveys took 20.8 s together, and all survivors had the recovered ledger 0.2 s later. The
time is all timeouts: 2 surveys, of 2 groups of 256, at 5 s. By the same count, 4,000 peers would need about 80 s, which was not run.

## Duration

A recovery asks every member twice, 256 at a time, and each time waits two request timeouts (10 s) for one that is silent. Right after the loss, it waits up to
10 heartbeats for the lost peers' links to time out. With half of the peers silent and the default heartbeat:

| | command | until every survivor holds the next round |
| --- | --- | --- |
| `recover`, 60 real processes | 21.1 to 21.2 s | 24.7 to 24.9 s |

Pruning 40 rounds on the same 60 processes took 0.8 to 1.1 s, and every copy was deleted after 0.8 to 1.3 s. The figures are
three runs of `python -m benchmarks.retention --rounds 40`, on 6 cores of a virtual machine that other work shared.
