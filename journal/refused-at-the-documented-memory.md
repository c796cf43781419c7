# A peer refused to start with the documented memory

- **Found by** the first run under a real memory cgroup, [`benchmarks.documented_sizes`](capped-memory-and-disk.md). At 695 MB and a model of 80 MB, every peer exited with "needs 722 MB".
- **Cause.** The check added 64 MiB to the process's RSS. That RSS had about 35 MB of library pages, which the kernel maps ahead and can reclaim, and it also had the replayed ledger, so a long history raised the demand.
- **Fix.** For a cgroup and for the machine's memory, the base is the constant of the manual, 135 MB. The capped runs show that it is enough.
- **Rejected.** Raising the manual's figure: the RSS differs between kernels, so no figure would hold. Counting only anonymous pages still grows with the history.
- **Elsewhere.** `ulimit -v` and `-d` limit mappings, so they keep the measured base. `model set` asks each peer for the same limit.
- **Cost.** None measured.
- **Test.** `test_peer_accepts_a_cgroup_of_exactly_the_documented_size`.
