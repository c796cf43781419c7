# Contradictions between the documents

**Found by** an independent listing of every promise. Each was settled for the stronger promise where code can keep it.

| subject | outcome |
| --- | --- |
| A partition never costs an acknowledged update, or it can expire | It can expire, and is then reported. Counting an update once needs the settled keys of every base round that is still open, in every ledger and snapshot. Without a window they grow without bound. The README now says so |
| A full archive stops the fleet below 3 or below 5 free holders | Below 5, which is the safer rule: a round gets its 5 copies |
| A peer's round never goes down, and only `prune` removes a round; or `recover` abandons a branch | After a fork, two histories have announced the same numbers, so P1 is already broken, and one history must go. Withholding the chosen branch until it passes the abandoned one would hide the lower round, but break the 60 s for as long. The guarantees name the exception |
| A recovery's round is announced before it has 3 copies | Fixed in code: recovery-round-without-three-copies.md |
| Editing `site` in `peer.toml` | Fixed: roster-command-inputs.md |
| A fence ends at the catch-up, or after a further commit | After a further commit. Ending it sooner could repeat a forgotten vote |
| A refused removal can still commit | Fixed in code: refused-change-commits.md |
| Any copy of a peer directory can re-image a box | Not one with revoked credentials, or a renewal would revoke nothing |
| Training continues without the admin key | Until the archive is full. Pruning without the key would let any holder of an API token delete saved rounds |
