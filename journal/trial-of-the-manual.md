# Trial of the manual

The manual had been cut to half its size, so steps could have gone missing. It was tried as a new user would, from the README and `docs/` without the source:
one run of 6 real peer processes in 3 sites on one machine, with a model of 10 values, 4-second rounds and an installed trainer package.

Every procedure worked at the first attempt: the deployment, monitoring, a pin released to one site and then to all, both kinds of rollback, config values,
the replacement of a killed box before and after the upgrade, a wiped disk, and an upgrade that one box installed late. `audit` found no violation in 67 rounds.
Not tried: systemd, SSH forwarding, and an upgrade that changes a format, since the second build differed only in its version number.

## Gaps in the manual, now fixed

| gap | change |
| --- | --- |
| No runbook covered the commonest fault, one unreachable box | A row that leads to replacement or removal |
| "Replace a box" ended before the new box was started, and omitted its release, its new `peer_id` and the source of its `[trainer]` table | Added |
| The `hubfleet start` that every fleet needs once was under "Starting without some boxes" | A numbered step of the deployment |
| `pip install ./hubfleet my_package` would look for the trainer in a package index | `./my_package` |
| The pin example never released the tried round to all sites, or rolled it back | Added |
| The upgrade had no step to confirm the switch, and "keep both installations" did not say which | Added |
| The `(unusual)` row of `sites` was not explained, nor that `audit` asks one peer by default | Added |

## Misleading output, still open

- `rounds` says `north in disseminate` for a phase of 0.0 s.
- During a normal first start, the status line includes advice to delete `data/`, which applies only to re-imaged boxes.

Three more are fixed. That row of `sites` is now `(extreme)`, since it names a site also for losses of 7.748, 7.762 and 7.791. A wrong token is called wrong, and `init` mentions `--keep-rounds`.
