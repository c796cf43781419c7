# Removing a box that does not answer

A box that is off cannot say what it holds. The command must lose nothing without a refusal, and still be plain for the dead boxes that a fleet of 4,000 replaces every day.
The cases below are scripted in `tests/simulation/test_removal_checks.py`.

## Saved rounds
The hand-over verified the rounds for which the placement names the box. On real processes, a stopped substitute had the last intact copy of a round, and its removal lost the round.

| option | verdict |
| --- | --- |
| Verify every round | Complete, but hashes 24 TB for one box after 100,000 rounds of 80 MB (computed). |
| Let the holders remember their substitutes | A holder that was off, or has restarted, does not know them. |
| Verify the rounds whose ring entry, now or at any time since the round, is at most 64 peers before the box | Chosen, since substitutes come from those 64. It is every round for up to 64 boxes, and 1.6% for 4,000 (computed). |

In a larger fleet this missed some copies, so [every round is now verified](removal-missed-distant-copies.md).

- **A holder that cannot verify.** Random seeds found a peer with unreadable files or a wrong SHA-256, which fetched a round for ever while the change waited.
  A fetch now ends with a verification, and a failure counts as a write error. A holder is also replaced if its reads are being retried, or if it cannot fetch from a peer that has verified the round.
- **A restarted hand-over.** A change is valid for an hour at the defaults, and a large archive can take longer. An old verification cannot simply count, since a copy may have been
  damaged between two commands. So an attempt continues an unfinished one only if the pause was no longer than the work, which at most doubles the age of a verification.

The two sections on updates describe rules that lost updates. [removal-lost-updates.md](removal-lost-updates.md) has their replacement.

## Updates: a pair that is removed one by one
| evidence that the second box has no last copy | verdict |
| --- | --- |
| It is in the roll call of the round after the first removal | Refuses a box that dies before that round, and one that missed just that round. |
| It is in the roll call of the first removal, which waits one failure timeout | Depends on timing: the box may have made no new copy yet. A running box can also be missing from a roll call. |
| The first removal asks every staying peer to replace the copies that it shares with the leaving ones, and its record lists those that did not confirm | Chosen. A box that was not confirmed is cleared by two consecutive roll calls. |

The removal does not wait for a confirmation, so a second faulty box cannot block it. A box that answered its own removal has copied its updates to two
staying peers, and takes no further copy, so it is nobody's partner. A peer takes no copy before it is registered as started, either.

A box that is wiped after its answer forgets that it is leaving. In seed 7101307 two such boxes acknowledged an update with each other, and the removal then committed.
A wiped box is fenced until it has seen a later round, so an update needs one of its two copies on a peer that is not fenced.

## Updates: boxes that have been off for long
Two boxes that never answer again may have acknowledged an update a second ago, if one of them has learned of a recent round. No protocol can exclude that while a pair without a quorum may answer 202.

| option | verdict |
| --- | --- |
| Refuse every pair | Sound. But a technician who replaces boxes that died last week is refused for all but the first, and the option becomes a habit. |
| Count a second copy only in the owner's site, or on a fixed set of partners | Sound, but a box whose site is down could use neither a hub nor an arbitrary neighbour. Not built. |
| Pass over boxes that contributed nothing inside the staleness window | Lost updates in the simulator. |
| Pass over boxes that are in no roll call of the staleness window, and of at least the last 288 rounds | Chosen. The records are fetched only if the removal would otherwise be refused, and one that is not available counts against it. |

What remains is a pair of which one box learns of a recent round and acknowledges an update, although no coordinator has heard it for a day at the defaults.
