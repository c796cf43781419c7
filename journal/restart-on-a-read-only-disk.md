# A peer that restarted on a read-only disk served nothing

**Found by** an independent test of disk faults, from the code.

**How it showed.** On real processes with ext4, the only reachable copy of an acknowledged update was on such a peer, and the update expired.
The peer answered 503 for its intact rounds, and `recover` counted it as lost. In the simulator, `recover` listed a round as missing that it held.
`members remove` saw a silent box, for which its checks allow.

**Cause.** The start removed the marker of an unused directory and the temporary files before it listened, and retried that for ever. Linux returns `EROFS`
even for a name that does not exist.

**Fix.** The marker is removed only if it exists, and `clean_directory` skips a file that it cannot remove. A file system that an error has made read-only may also
fail the fsync of a directory with `EROFS`. The start goes on then too, and a repeated submission is refused until that fsync succeeds. The first write of the
state file sets `storage_error`, so the peer behaves as one whose disk became read-only while it ran. The same update is now committed within 4 s.

**Cost.** Skipped files stay until they are overwritten, or until the next start. A store that must save a new fence still waits for a writable disk (rule S7).
Such a peer cannot save a freeze, so `recover` names it and refuses until it is repaired or stopped.

**Tests.** `test_partial_disk_failures.py`.
