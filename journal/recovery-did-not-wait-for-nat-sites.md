# `recover` did not wait for sites behind NAT

- **Found by** an independent test. 45 s after the loss of the majority, `recover --yes` ended in 2 s. It locked out 8 running boxes behind NAT, whose links returned 6 s into the command, and lost their acknowledged updates.
- **Cause.** The [wait for two scans](outbound-only-sites.md) counted from the isolation of the asked peer. A site needs a scan from the return of its own link or boxes, and the runbook starts every box just before the command.
- **Fix.** The two scans count from the start of the survey, or from a later isolation. With the same case, the command took 34 s and kept every box and update.
- **Elsewhere.** `start` uses the same `poll_members`. The survey that freezes the survivors waits too, since it decides who is removed.
- **Not done.** A survey right after a partition still takes 47 s. The other sites notice the partition only after 13 s, so a limit of 40 s would leave them less than two scans.
- **Cost.** Without quorum contact, each survey that misses an outbound-only member takes at least 32 s at the default heartbeat, and `recover --yes` has two or more.
- **Tests.** `tests/simulation/test_survey_wait.py`.
