# Changes on full disks expired deferred updates

- **Found by** an independent test of full disks on real processes. With 3.5 rounds free on 5 peers and `--max-staleness 2`, the third `members update` expired two acknowledged updates whose holders were connected throughout.
  With 6 or 13 rounds free, the first change included them.
- **Cause.** A change commits in the voting space, where no hub can store a shard, and staleness counts rounds.
- **Fix.** Every change sets `extends_window`, as [a recovery](recovery-expires-an-update.md) does, so the result depends on no peer's view of the disks. A lower `max_staleness` does not, and its refusal now covers the whole open window.
  A round without a change cannot extend the window: one that ends fences, shows the outcome of an offer, has dropped its change, or was open when the disks filled.
  If hubs refuse vectors for lack of space and the record would omit a reported update in its last round, the coordinator steps down before it proposes.
- **Rejected.** An extension that the coordinator decides needs a new stored field, since a peer that skips rounds derives the roster from the signed changes alone.
- **Cost.** No format changes. Each change adds 16 bytes to its record and one number to the roster. An included update can exceed the setting by one round per consecutive change, also with free disks.
  While an update is in its last round and no hub has space, a change that needs fenced members waits for a prune or for disk space.
- **A related stall.** An independent test with 4.6 rounds free and `--max-staleness 0` showed `members update` waiting over 150 s for its round to close, which an extended window can repeat for every change.
  Hubs took a part of each upload before refusing it, and that progress renews the wait for an update in its last round. Without space, the round of an extending change now skips that wait, and the same command took under 4 s.
  A successor that inherits such a draft without the change steps down too.
- **Tests.** `test_full_archive_expiry.py`, `test_extended_window.py`.
