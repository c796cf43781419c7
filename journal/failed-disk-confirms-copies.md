# A holder with a failed disk confirmed its archive copies

**Found by** an independent test with 11 real peers on loop devices.

**Symptom.** The disks of 3 holders returned `EIO` while their processes ran. After 60 s, 16 of 23 rounds still had 2 copies, and the loss of the other
two holders then lost 10 to 12 saved rounds. `rm data/archive/*` under running peers did the same.

**Cause.** The periodic check was answered from the index in memory. Only the scrub read the disk, one round per check, and a failure said nothing about the other rounds.

**Fix.** A failed read of a round, or a write that fails with anything but `ENOSPC` or `EDQUOT`, makes every stored round a suspect. A suspect counts as no copy, neither for the other
holders nor for a removal, until it is hashed again, which starts within a failure timeout. The scrub reads the device once per check, so a failure shows within one check even in an idle fleet.
While writes fail, suspects are refused, so substitutes take them. A peer with an operation that is unfinished after 30 s answers no check, and so counts like a box that is off.

**Rejected.**
- Refusing while `storage_error` is set. A full disk sets it, so intact archives would be copied to other full disks, and a failed read does not set it.
- Starting over at every failed read. One unreadable file would keep the whole archive unconfirmed for ever, so a failure of a round that is already a suspect changes nothing.

**Cost.** One damaged file makes its holder hash its whole archive once, in at most a third of the disk's time. A disk that stays read-only is hashed again and again.

**Tests.** tests/simulation/test_failed_disks.py: `test_rounds_on_three_failed_disks_are_repaired_to_three_copies` and `test_deleted_archive_of_a_running_peer_is_fetched_again`.
On the real peers, no round stays below 3 copies, and none is lost.
