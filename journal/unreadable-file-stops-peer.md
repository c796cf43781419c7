# One unreadable file ended a peer's voting

**Found by** an independent test that restored a round as root, with the documented `cp`, for peers of an unprivileged user.

**Symptom.** Every request for the round hung, the peer was a voter in 5% of the samples, and a fleet of 3 committed nothing for over 10 minutes.

**Cause.** Each read that failed without showing damage was retried for ever, and reported a storage error each second. The scrub did so while it held the locks of the archive.
An unreadable update kept a peer from starting in the same way.

**Fix.** Only the reads of the held round and of later ones are retried, since votes and fences depend on those. An older round counts as absent while it is unreadable: requests go to other
holders, and a substitute takes it. Its files and its index entry stay, and are tried again once per failure timeout. Treating the error as damage was rejected, since a fleet-wide `EMFILE`
would then discard every copy. An unreadable update is skipped at the start, and loaded once it can be read.

**Cost.** None without a fault.

**Tests.** tests/simulation/test_failed_disks.py: `test_unreadable_old_round_costs_only_that_round` and `test_peer_starts_with_an_unreadable_update_and_loads_it_later`.
The 3 real peers now commit 119 rounds in 120 s.
