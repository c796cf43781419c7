# `recover` and `start` took running members for lost

**Found by** an independent test of the fix in recovery-locked-out-running-peers.md. After a renewal, 4 of 7 boxes were re-imaged from older directories.
Through one of them, `recover --yes` exited with 0 and continued at round 1 instead of 13, while the other 3 ran. In mid-upgrade it forked from a committing
majority of the old release. A search for the same mistake found that `start` founded a second history in the first situation.

**Cause.** Only a report or an overlay link counted as a sign of life. A member that denies the certificate, or has another wire version, gives neither.

**Fix.** Both commands use `survey_members`. A member that completes a TLS handshake with an accepted certificate during the survey is running. If it sends no
report when asked once more, the command refuses before it changes anything. Members that are known to be on another branch of a fork are exempt.

A second independent test forked the history again once the running boxes had been replaced or moved, since their ids or addresses are not in the old roster.
Both commands now also refuse for 60 s after a denial, or after a handshake in either direction with an id beyond the roster.

**Cost.** A running box whose store is useless must be stopped first. There is no further timeout for members that are off.

**Test.** `tests/cluster/test_locked_out_commands.py`.
