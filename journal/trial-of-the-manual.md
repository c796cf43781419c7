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

## Misleading output, now fixed

- `rounds` said `north in disseminate` for a phase of 0.0 s. It now names no site for a phase that it prints as 0.0.
- During a normal first start, the status line advised deleting `data/`, which applies only to re-imaged boxes. A box [cannot tell](status-of-reimaged-founders.md) the two apart,
  so the remedy stays. The clause now begins with "this is normal for a new fleet", and states its condition first.

That row of `sites` is now `(extreme)`, since it names a site also for losses of 7.748, 7.762 and 7.791. A wrong token is called wrong, and `init` mentions `--keep-rounds`.

## Installation and the unit, for 0.4.0

From a fresh clone, `make run` took 61 s with its installation. A wheel and a `git+file` URL each installed into an empty environment, and ran the README's trainer and `init`.

The machine had neither a running systemd nor a container engine. Five peers therefore ran the unit's two commands in mount namespaces, as an unprivileged user without
capabilities, with a read-only root, a private `/tmp` and the umask 077. A member of the group could read the model, but not the key or the state file. `certificates renew` worked,
as did `upgrade` to a root-owned environment with higher wire and store versions, with 4.8 s between the commits (one run). A box whose `data/upgrade` was then deleted
started the new release by its marker. Without the marker too, it exited with the store's version.

## A second trial, of the release candidate

Commit `ba4e948a` was tried as a new user would, from a wheel in an empty environment: one run of 5 real peers in 4 sites on one machine, in `compact`, with 20,000 values and periods of 4 and 60 s.
One site was outbound-only by its inventory row, without a real NAT. Every procedure worked: the deployment, monitoring, pins, both rollbacks, config values, a pause, retention,
and an upgrade to a copy numbered 0.4.1, which was refused with 3 of 5 boxes staged. The fifth box switched once it had the release, and the original command line started 0.4.1.
A second fleet of 5 went from 0.3.0 to 0.4.0 by the changelog, and then to `compact`. `audit --all` found no violation in its 12 rounds.

| what the manual lacked or had wrong | change |
| --- | --- |
| "The open round closes early" for a change. At a period of 60 s, a change commits an extra, empty round, after which `sites` calls every site `lagging` | Both are stated |
| The round after `config set` still had the old value in its metrics, since its updates had an earlier base round | Stated |
| `not upgraded` is in `status`, where the text suggested `members` | Corrected |
| The column `TRAINER`, the site state `unknown`, and that `prune` overrides `--keep-every` | Added |
| `hubfleet start` answers `Nothing changed` in an upgrade step that is said to record something | The changelog quotes it |
| From the source: the start's memory check omits the running sums, stated rates set the gateways, survivors behind NAT dial lost peers, and the schedule uses a trimmed mean | Added |

`prune` without `--yes` offered to remove a range with a pinned round, which only `--yes` refused, and its size counted models that `--keep-rounds` had deleted. It now refuses that range, and gives the size as an upper bound.
