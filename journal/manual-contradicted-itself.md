# The manual contradicted itself, and few of its examples ran in tests

- **Found by** an independent test that listed the manual's promises, a review, and a trial that followed the manual as a new user.
- **Cause.** Facts stood in several chapters, and a change rewrote only one of them. Tests ran only the `sh` blocks of two chapters, and the `Client` loop.

| subject | what the code does, and where it now stands |
| --- | --- |
| A round that every peer skips | It waits for its collect timeout. Only the concepts say so. |
| The collect timeout and a restart | It continues under any coordinator, unless all who knew of the opening have restarted (S5). |
| Replacing a coordinator | About 1 s from 5 heartbeats before the opening, and otherwise 6.5 s. The runbook links to the internals. |
| "Exactly once, however late" | Or rejected. A pause or a full archive defers. After a prune the state can be unknown (P3). |
| A refused change | A `prune` may already have deleted models on a nearly full peer. |
| `upgrade` | It needs a quorum and half of the rest, which is 151 of 200 and not three quarters. |
| Clocks | Only founding without `hubfleet start` needs them. |
| P5 and the settings | Every accepted period and timeout leaves 60 s. With both at 530 s and silent trainers, commits were 531 s apart (simulated). |
| A paused fleet | It commits once per period, or per collect timeout if that is longer: 300 s with the defaults, and 180 s at a period of 30 s (simulated). |
| A lost admin key | Signing keys still change pins and config. |
| Mutable state | A renewal also rewrites the credentials. |
| A minority and full disks | P2 names its assumption on space. |
| Bulk transfers | They share pooled connections, and the window has a minimum. |
| `site` in `peer.toml` | The trainer has had the roster's site since 0.4.0. |

- **Examples.** tests/manual and tests/tutorial now extract and run the README's trainer and commands, the pins, rollbacks, config, keys, retention, the restore from a backup, `curl`, the declaration and the inference loop.
  The inference loop crashed on a box without a model, and now waits. The order for adding a class was missing.
- **Not run:** the examples with `ssh`, `scp`, systemd, `docker` and `pip`.
