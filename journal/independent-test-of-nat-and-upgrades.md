# Independent test of NAT, upgrades and monitoring

A tester that had written none of the code used the three features from the manual on 5 real peers with real virtual environments, and then ran
the promise check on fleets of 5 to 14 real processes in namespaces. The load average was 60 to 150 on 32 cores, so no time here is a benchmark.

## Finds

Each was shown on unchanged programs, and passes without its trigger. No update or saved round was lost in any run.

| symptom | cause | fix | scenario |
| --- | --- | --- | --- |
| Lost peers went on committing their own history while in contact with a fleet that had been recovered and then upgraded | They lacked the release, so the recovery could not cross the wire versions | The proof's recovery generation suspends them | `upgrade_after_recovery` |
| A box started a release that was only staged, migrated its store, and could not rejoin | Its own release was missing, and the search for one that opens the store had no upper limit | No search while a proof exists | `upgrade_missing_releases` |
| `upgrade` committed with 6 of 7 boxes ready, and no round followed in 127 s | The seventh was the only dialable one | Most dialable members must be ready too | `upgrade_behind_nat` |
| After a restart a box fell back to the first release, and was isolated | It lacked a later patch release, whose proof had replaced that of the release which it ran | `data/upgrade` keeps the last release that has started | `upgrade_missing_releases` |
| One hung check blocked `members` for its timeout of 120 s | The survey had no deadline | 8 s, and 40 s for `upgrade` | |
| With that deadline, a box whose check takes 12 s never showed its staged release (3 of 3) | Each survey discarded the previous result | An unfinished check reports the previous result, which `upgrade` does not count | |
| `rounds` gave 2.0 s for a round that took 27 s, and 1.6 s for the 5 s of an upgrade | After a restart of a quorum, the round began with the new processes | The outage is a `failover` phase, by the two coordinators' clocks | `site_figures` |

The last fix compares clocks only when no peer of the quorum has a measurement.

## Later fixes

Each was reproduced in the simulator, and not on real processes.

**A change could strand the fleet.** A site behind NAT was declared dialable, and then the last really dialable one outbound-only. Both committed, and after a restart
no site reached another, so no command could correct the roster. Removing that site is the same case. Now a change that takes a dialable member from a fleet with outbound-only
sites needs evidence for one member that stays dialable at its address: a fresh handshake from the peer that runs the command, or that peer's own dial-back status.
A field in `PreparationState` was the alternative, but it changes the wire format and the messages of every fleet. A roster that declares no outbound-only site is not checked.
A wrong new address for the only dialable box stranded the fleet in the same way, so a change that leaves no dialable member at its address now needs a handshake at a new one.
Checking every address change was rejected: a site whose public address has changed must be corrected in steps, and the first step would be refused for the addresses that are still wrong.

**`rounds` missed two kinds of outage,** of 900 s in the tests. If it began after a round's votes, the record was already fixed, and `accept` counted from the repeated proposal.
If the first coordinator after it was replaced, the second took the first's estimate of the parent's commit for a measurement. One test detects both: a peer has loaded
the parent from its store before the time at which the quorum says that it committed. Only then are two clocks compared, since a box's clock can be hours off.
A coordinator that had to download the parent after the restart cannot make that test.

## Passes

One run each, unless stated.

| area | what was combined |
| --- | --- |
| Upgrades | Two sites behind NAT, with a commit that one peer has learnt. An unfinished and a failing installation. A wiped and a restored store. Kills of the whole fleet in the switch. A box that is added before and started after it. Deferred updates. A full and a frozen disk. Two upgrades while a box is off. A pause, `model set`, prunes and recoveries around it. After the fixes: a lost majority that alone has the release is suspended, and boxes without a patch release rejoin a recovered fleet with a wiped and a restored store |
| The check of a release | Under `strace` it opened no file for writing |
| NAT | All controls, in the compact precision. Equal private addresses in three sites under the random faults, and the four roster changes that would make them collide were refused. A site that moves behind NAT before and after the roster says so. Every flow dropped each 12 to 25 s. A forwarder that is killed, frozen or cut off. Nine commands through a box behind NAT. `recover` found the survivors behind NAT in 8 of 8 plans |
| `sites` | Shares and losses equalled the records' in every window whose records were all available. Without a fault, the WAN bytes were between the kernel's count and that of two rounds earlier. A window of 6 rounds with a kill of every peer had about a quarter less, as the manual says |
| Probes | `/readyz` and `status --check` without a quorum, and with a site that sends no update |
| Running sums | Lost hubs, outliers, odd training, every dtype, and the three defining failures with 600,000 values behind NAT |

## Failures that were not bugs of these features

- `limits` with 300,000 values: the peers estimate the floor's quartile from a sample, which was 0.14% off, and the check allowed 0.1%. The compact precision plays no part.
  The manual now states the sample. Above 131,071 values the check allows four standard errors of the sample quartile's rank, which is under 2% of the value for its
  normally distributed weights. Smaller models keep 0.1%.
- `slow_upload_outages` with 1.2M compact values: the site at 1 Mbit/s lagged by 67.9 s. That is outside P4's assumption, and needs no known issue. The model has 4.8 MB,
  which take 38 s, and with rounds shorter than a download (3 s here) P4 needs at most 20 s. The site's status showed a new model every 30 to 38 s. Round 98 committed at 234 s,
  just after the download of round 97 had begun. That one ended at 264 s and the next at 302 s: the two downloads that the manual predicts. The records arrived within 5 s.
  With the usual size, compact uploads are too fast for the scenario's trigger.
- An upgrade restarts every peer, so it closes the clients' connections, and an exact fleet can lose one round's momentum. The new scenarios now record it as a restart.
- The last result of a removed box's trainer is refused and never acknowledged, which the check `trainers` cannot tell.
- `recover` right after a partition needed 35 s with NAT and 29 s without, and one scenario waits for 30 s.

## What an operator can still get wrong

- The check of a release finds the trainer, but does not run it.
- `ARRIVAL` is negative for a batch that arrives before the round opens. The manual did not say so.
