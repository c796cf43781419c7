# Changing the roster

## Problem
The roster was fixed at `init`. A dead box counted towards the quorum for ever, a stolen one kept its access, and no
setting could change. The commit rules (S1, and the second poll of S7) were already model-checked. What was open was how
a change is represented, how it reaches a peer that was off, and how new peers take part.

## What travels and what is stored
| option | cost at 4,000 peers | verdict |
| --- | --- | --- |
| The roster in each snapshot and state file | 231 KB in every state save, several times a round on every peer | Rejected. |
| The roster in a file of its own, and sent whole on catch-up | 231 KB for each change | Rejected. The receiver cannot verify it, so any member could hand a neighbour a roster of its choice. |
| The log of signed changes | 210 bytes to replace a box, 48 KB to revoke every key | Chosen. Each peer verifies each entry. |

The log is never compacted. I expected its replay to need a cached roster beside it, since one change costs 0.7 ms, mostly
to encode and hash the roster. Replaying on one mutable draft and hashing once takes 3.1 ms for 1,000 replacements
(212 KB), so there is no cache. The figures are CPU time from `python -m benchmarks.roster_changes`, on a shared AMD EPYC VM.

A change names the version and digest of its roster, and a last round. The version alone stops a replay. The last round
was added for the other case: a change that timed out could otherwise commit a month later, if nothing else had changed.

## New peers do not take part before the commit
S1 wants a majority of the new roster to hold the candidate model. One reading lets new peers connect early and stage it.
That needs access for peers that are not enrolled, and it makes `members add` wait for boxes that cannot start before the
same command has written their directories. Instead, that majority must come from the present members. The price is that
one change can at most nearly double the running fleet, and that a fleet of 3 cannot replace a box in one step.

Staging is a pulse with a hash but no request to vote, and one more flag in the reports. A change that leaves the members
as they are skips it, since its voters are a majority of both rosters. If the new majority is lost during staging, the
same ballot proposes the same model without the change. That is safe because staging is not phase 2.

A replacement gets a new id. With the old id it would have to be fenced, and the old box could vote under it until every
peer had the change. The name is kept, which let two updates share one (name, base round). The new box therefore refuses
base rounds from before its predecessor's removal.

## Not waiting for the round
With the default period a change would wait up to 5 minutes, too long for a stolen box. The coordinator now closes the
round one heartbeat after it accepts a change. On paper, the existing rule for the next opening (the last one plus the
period) then put commits up to two periods and a collect timeout apart, which breaks P5. So the next round takes over the
opening time of a round that closed before it opened. With 12 to 15 real processes, a 400 KB model and default settings,
seven changes took 3.4 to 4.7 s each. Of that, 2 s is the heartbeat and 1.4 s the start of the command on a busy machine.

## Peers that were off
A peer may return to a fleet in which it knows no live member. Two mechanisms help, each measured with the other in place
(simulated, the time until the peer has the roster):

| mechanism | scenario | with | without |
| --- | --- | --- | --- |
| Fetch the log from an unknown peer that has a valid certificate, and adopt it if it enrols that peer | 6 peers, the other 5 replaced | 0.5 to 1 s | none in 200 s |
| Each present peer dials the absent ones that follow it in the roster, every 8 heartbeats | 31 peers, the other 30 addresses changed | 3 s | 30 to 134 s |

My first two measurements of the second mechanism showed no gain at all. In a small fleet or a small site, the other peers
are short of links and dial the absent one anyway. It matters for a peer that is alone in its site.

## max_staleness
An update's state is derived by scanning the records of its window, and the window was `base_round + max_staleness`. After
a decrease that scan would stop before the record that holds the update, and report a committed update as expired. The
roster now keeps the setting of each version, and an update expires in the first round whose setting excludes it.
Keeping each update's original window was rejected: the oldest open base round would no longer be one number.

## Removed peers
- Their acknowledged updates are still included from the second copy. Rejecting them was simpler, but replacing a dead
  box would then lose an update that P3 promises.
- Five removed peers can be all the holders of a round, and so can five removals in a row that outrun the repair. So
  leaving peers hand over first. Waiting for all 5 new holders would copy a box's whole archive (10 GB after a year)
  before each removal, so 3 are enough. The record of the change does not advance the archive count.
  [update-durability.md](update-durability.md) has the later hand-over of updates, and the refusal of a change that loses data.
- The archive ring was entered at `hash % size`, so one new peer would have moved every round. It now uses consistent hashing.

## What failed
| fault | how it was found | fix |
| --- | --- | --- |
| Replacing a box that had just died took 463 s. The last roll call listed it, so the request to hand over took a detour, and the detour's refusal counted as "not finished" until the next round. | Running the commands by hand with default settings. The tests had short rounds, and 1,600 simulator seeds passed because no checker bounded how long a change takes. | Only the peer's own answer counts. The simulator now requires an outcome within 90 s. |
| With three of a round's holders paused, the hand-over waited for the two round periods after which the archive replaces them. | That new check, in 1 of its first 250 seeds. | It also asks a substitute for each holder that is failing now. |
| A refusal counted 1 live member where there were 2. It was given one heartbeat into a ballot, when a promise can still be waiting for its fsync. | A real-process test on an overloaded machine. | Refuse only when every peer of the last roll call has promised, or after a failure timeout. |
| `audit` read from a removed peer that was still running, and reported lost rounds. | By hand. | It skips such peers. |

In all, 3,850 fresh seeds with 4 to 50 peers committed 11,888 changes, the last 500 seeds after these fixes. They found
no safety fault. Their checkers do fail when staging is skipped or a signature is not
verified (`tests/simulation/test_membership.py`).

## Left open
- The command cannot cancel a change, and does not resume after an interruption. It says where the new directories are.
- If the peer that the command talks to restarts in mid-round, a refusal for lack of a live majority may be reported
  although an earlier coordinator of that round still commits the change. `members replace` then issues the lost directory. That was [fixed later](refused-change-commits.md).

## A change after a healed partition
The cut-off minority had promised higher ballots, so it could not promise the coordinator's. The coordinator had a quorum without it, and never raised its ballot.
A change that needed those peers was refused until the next commit. The coordinator now repeats phase 1 once before a refusal. Followers accept a higher ballot of their own
coordinator at once: the change commits in 4.6 to 5.1 s, against 18 to 19 s when they wait for the timeout (6 simulated runs each).

## Cost of a change

`python -m benchmarks.roster_changes`, one run of commit `1c7b1e98`, in one process: with 4,000 peers, replacing a box is a change of 212 bytes, which a peer applies in 0.9 ms. It replays 1,000 of them in 7 ms.
