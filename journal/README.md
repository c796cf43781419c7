# Journal

One file for each design decision or bug: the problem, the options with their numbers, and the choice. An entry describes the code of its time,
so a mechanism that it names may have been replaced. The [manual](../README.md#documentation) describes the present.

## Rounds, hubs and voting

- [`evaluated_round` was wrong in a round with a late update](evaluated-round-of-late-updates.md)
- [`model set --file` through a slow box stopped all commits](model-set-stopped-all-commits.md)
- [A batch that returned to its relay was rounded twice](returned-batch-was-rounded-twice.md)
- [A box accepted archive copies that exceed its memory](short-box-accepted-rounds-it-cannot-load.md)
- [A coordinator without space for vectors stayed a hub](full-coordinator-stayed-a-hub.md)
- [A crash left `model.json` describing another model](stale-description-after-a-crash.md)
- [A dropped `model set` could commit its model under another round's updates](dropped-replacement-committed-under-other-updates.md)
- [A fleet with a model header above 2 MiB could not roll back](rollback-with-a-large-header.md)
- [A healthy replacement hub was replaced for slowness](replacement-hub-judged-by-offers.md)
- [A hub accepted whatever was sent](hub-admission.md)
- [A late batch lengthened the reduction](reduction-with-former-hubs.md)
- [A late failover closed the round before the resend](late-failover-closed-too-soon.md)
- [A lone box's update was rounded twice](lone-update-was-rounded-twice.md)
- [A long round trip shrank the window of a download](long-round-trip-shrank-the-window.md)
- [A model above the boxes' memory stopped the fleet for good](model-above-the-memory-stopped-the-fleet.md)
- [A peer coordinated although it had fallen behind since its election](coordinator-behind-since-its-election.md)
- [A peer with a slow uplink replaced a lost hub](slow-peer-as-replacement.md)
- [A pruned round kept its archive file](pruned-model-kept-its-hard-link.md)
- [A relay noticed its slow uplink only after it had become a hub](late-uplink-check.md)
- [A refused vector withdrew its peer's vote](refused-vector-withdrew-vote.md)
- [A repair stored the model of empty rounds hundreds of times](repair-unshared-the-empty-rounds.md)
- [A restarted coordinator ignored the latest close](restarted-coordinator-missed-the-close.md)
- [A restored round stayed on one disk until the sample reached it](restored-round-waited-for-the-sample.md)
- [A returning majority never met survivors that had moved](moved-survivors-never-met-the-majority.md)
- [A rollback to a round with some ties dropped the later ones](rollback-dropped-later-ties.md)
- [A rollback untied the tied tensors](rollback-untied-tensors.md)
- [A round could start new plans for ever](endless-plans.md)
- [A second late failover defers most updates more often](draft-lost-with-its-hub.md)
- [A short collect timeout was ignored](short-collect-timeout.md)
- [A site with a slow uplink stayed a hub](hub-with-a-slow-uplink.md)
- [A slow round without a failover missed P5](slow-round-without-a-failover.md)
- [A slow source used half of its uplink at a round trip of 600 ms](slow-source-at-a-long-round-trip.md)
- [A start waited for the dirty data of other programs](start-waited-for-other-programs.md)
- [A stop signal killed a starting peer](stop-signal-during-start-up.md)
- [A voted round blocked the rollback of a model that exceeded some boxes' memory](voted-round-blocked-a-rollback.md)
- [A wiped peer answered 404 for committed rounds](wiped-peer-denied-committed-rounds.md)
- [Choosing hubs by their speed: not built](hubs-by-speed.md)
- [Commit protocol](commit-protocol.md)
- [Connected peers reported `isolated` while their disks wrote promises](isolated-while-promising.md)
- [Coordinators stepped down in turn behind a slow former hub](stall-behind-a-former-hub.md)
- [Data path](data-path.md)
- [Each round without an update archived its own copies](unchanged-rounds-had-their-own-copies.md)
- [Every batch waited in the queue of the slowest hub](queue-at-the-slowest-hub.md)
- [Failing over in seconds](fast-failover.md)
- [Flapping sites were elected as hubs again and again](flapping-hubs.md)
- [Live hubs were replaced](live-hubs-replaced.md)
- [One slow box in each dialable site left a single hub](slow-boxes-left-one-hub.md)
- [Peers with failed disks won the election against peers with slow links](failed-disks-won-the-election.md)
- [Rounds under faults, and the coordinator's cost](rounds-under-faults.md)
- [Grey failures on 400 peers](grey-failures.md)
- [Hub election](hub-election.md)
- [Hubs were also relays](hubs-as-relays.md)
- [Hubs with slow disks were replaced one at a time](slow-hubs-in-turn.md)
- [Newer batches delayed a site's oldest one](overtaken-batches.md)
- [No commit for 600 s after the only fast uplink slowed](slow-only-hub.md)
- [Peers followed a ballot that its coordinator had given up](abandoned-ballot.md)
- [Repeated outages kept a stalled relay](repeated-outages-kept-a-stalled-relay.md)
- [Replacing a coordinator](failover.md)
- [Senders reported healthy hubs as slow](false-slow-hubs.md)
- [The check of a Flower app changed files through functions that were bound earlier](overlay-missed-bound-functions.md)
- [The restart for a new layout overstated the memory, and leaked a model](layout-restart-leaked-a-model.md)
- [The round as one state machine](round-state-machine.md)
- [The rule for the last 1% closed empty rounds](last-percent-closed-empty-rounds.md)
- [Timed training, and rounds that do not wait for the last few](timed-training.md)
- [Updates of one magnitude exceeded the error of `compact`](sign-updates-exceeded-the-error.md)
- [Why a withheld promise needs no change of the model](withheld-promise.md)

## Updates and their copies

- [`is_lost` came 11 minutes late](lost-update-reported-late.md)
- [A committed update was `deferred` after a crash of the fleet](committed-then-deferred.md)
- [A cut-off pair never replaced the owner's damaged copy](owner-copy-not-replaced.md)
- [A cut-off site answered 503 although its neighbour was linked](returned-neighbour-was-skipped.md)
- [A destroyed site loses its acknowledged updates](destroyed-site.md)
- [A failover forgot, repeated or overextended the wait for an expiring update](expiry-wait-across-failovers.md)
- [A healthy peer answered 503 while its second copy progressed](acknowledgement-timed-out-while-copying.md)
- [A holder with a failed disk confirmed its archive copies](failed-disk-confirms-copies.md)
- [A hub with a hung disk made updates expire](hung-hub-expired-updates.md)
- [A hub's death expired the update of a one-box site during its resend](lone-box-resend-expired.md)
- [A hung fsync blocked the state of an update](hung-fsync-blocked-update-state.md)
- [A last round waited for an update that was never acknowledged](wait-for-an-unacknowledged-update.md)
- [A lost second copy moved to a neighbour that was known to be slow](copy-on-a-slow-neighbour.md)
- [A lower `--max-staleness` expired updates that were acknowledged during the command](lower-staleness-expired-updates.md)
- [A missing round hid the state of updates in other rounds](update-state-beside-a-missing-round.md)
- [A peer that returns without its update delays the round](lost-own-update-delays-a-round.md)
- [A restart forgot a recent expiry](expiry-after-restart.md)
- [A retry got 202 after the second copy was gone](retry-without-a-second-copy.md)
- [A wiped owner refused the repeated request of a deferred update](wiped-owner-refused-a-repetition.md)
- [An acknowledged update expired in its last round](last-round-acknowledgement.md)
- [An intact update was not included if its file could not be rewritten](failed-rewrite-of-an-update.md)
- [An oversized update expired behind the upload of its mixed batch](mixed-batch-in-its-last-round.md)
- [An update expired behind a neighbour with a failed disk](owner-behind-a-failed-disk.md)
- [An update for a replaced model left the reports with its box](replaced-update-id-had-one-copy.md)
- [An update id with a future base round was reported as lost](future-update-id-was-reported-as-lost.md)
- [An update of store version 2 expired on a read-only disk](old-update-on-a-read-only-disk.md)
- [An update on a failed disk counted as a copy](update-on-a-failed-disk.md)
- [An update that got 503 could supersede an acknowledged one](update-after-a-failed-directory-fsync.md)
- [An update that the coordinator had accepted got 503](accepted-update-got-503.md)
- [An update with damaged copies expired without a report](damaged-update-expired-silently.md)
- [Changes on full disks expired deferred updates](changes-expired-deferred-updates.md)
- [Damage to an update's manifest was noticed only at a restart](damaged-update-trailer.md)
- [Each dead box of a site delayed the replacement of a copy](slow-copy-replacement.md)
- [`hubfleet updates` omitted an update that committed meanwhile](updates-missed-a-commit.md)
- [Keeping an acknowledged update](update-durability.md)
- [Keys close by their owner's progress](keys-close-by-progress.md)
- [No copied or re-imaged directory votes by itself](copies-grant-no-vote.md)
- [On busy links, updates fell a round behind and stayed there](updates-a-round-behind.md)
- [One coordinator's death expired a connected site's updates](failover-forgets-expiring-updates.md)
- [One failed read dropped the last copy of an update](update-dropped-after-one-failed-read.md)
- [Other content was acknowledged beside an unreadable update](conflict-with-an-unreadable-update.md)
- [The copy of an update restarted at another peer after an outage](copy-restarted-after-an-outage.md)
- [The copy of another peer's update could stay on disk without an entry](untracked-update-files.md)
- [The second copy in another site](remote-acknowledgement.md)
- [Update ledger](update-ledger.md)
- [Updates that `model set` rejected were in no listing, log or counter](replaced-updates-were-not-reported.md)
- [With `remote`, a lost copy was replaced too late](remote-copy-replaced-late.md)

## Catch-up and dissemination

- [`model set --file` reported a normal restart as an error](model-set-reported-its-restart-as-an-error.md)
- [A box that returned alone waited for its site's stopped importers](stopped-importers-delayed-a-catch-up.md)
- [A cancelled request blocked its source for the rest of a download](cancelled-request-blocked-a-download.md)
- [A catch-up by deltas waited for round trips](round-trips-of-a-delta-path.md)
- [A catch-up waited for one congested or lost source](catch-up-waited-for-one-source.md)
- [A change committed a second model during a slow download](changes-wait-for-a-catch-up.md)
- [A holder's hung disk made other peers answer 503](hung-holder-blocks-search.md)
- [A large site finds its only path too late (open)](only-path-of-a-large-site.md)
- [A path of deltas broke once it had outlasted 8 commits](delta-path-outlasted-the-commit-cache.md)
- [A peer waited for another site's chunk that its own site already had](stuck-duplicate-requests.md)
- [A peer with a failed disk forwarded no model](failed-bridge-forwards-no-model.md)
- [A pin delayed a site's catch-up](pin-delayed-the-catch-up.md)
- [A pin hid a site's download from its own boxes](pin-hid-a-download.md)
- [A restarted box imported the model beside its site's delta](model-imported-beside-the-delta.md)
- [A restarted relay catches up before it sums](sums-after-the-catch-up.md)
- [A returning box started again if its site's importer stopped](awaited-import-lost.md)
- [A returning box waited for the paused peers of its site](catch-up-beside-paused-peers.md)
- [A series of changes restarted a download again and again](changes-restarted-a-download.md)
- [A site went back to a download that it had abandoned](restarted-download-was-rejoined.md)
- [A site whose peers could not dial each other was found too slowly](site-without-dials-not-found.md)
- [A site with a saturated uplink lags although its downlink is fast](saturated-uplink-delays-downloads.md)
- [A third of the fleet loses power with the coordinator](failover-during-the-download.md)
- [Catching up by deltas](catch-up-by-deltas.md)
- [Catching up within 60 s](catch-up.md)
- [Each command downloaded the whole log of changes](commands-downloaded-the-change-log.md)
- [Every site was shown as lagging with `--max-staleness 0`](lag-without-a-staleness-window.md)
- [Lagging sites kept many deltas in the memory of other peers](deltas-kept-for-lagging-sites.md)
- [Paused members blocked a site's only path](paused-members-block-the-only-path.md)
- [Port probes skipped live names while two lookups hung](names-skipped-by-probes.md)
- [Reads of old models delayed a slow site's catch-up](reads-delayed-a-catch-up.md)
- [Retention ends a download that is waiting for its turn](expiry-ends-a-preempted-download.md)
- [The neighbours of an importer with a slow port lag](slow-importer.md)
- [The peers of a slow site imported different rounds at once](site-imports-several-rounds.md)
- [A site that returned just before a commit needed two downloads](return-before-a-commit.md)
- [The second coordinator after a restart of all peers missed P5](second-coordinator-after-a-restart.md)
- [What a restart of 30% costs](restart-costs.md)

## Transport and slow links

- [`members replace` wrote a directory that listened on a former address](replacement-with-a-former-address.md)
- [A black hole on a long path is detected late (open)](late-black-hole-detection.md)
- [A black hole on a virtual link was not detected](offloaded-control-burst.md)
- [A cancelled task continues if a request fails at the same time](lost-cancellation.md)
- [A cut-off site opens over 250 flows a second](flows-above-the-site-limit.md)
- [A full queue was taken for a wrong MTU](false-black-holes.md)
- [A large sample count below the limit cost its site a second upload](needless-second-upload.md)
- [A large site on 128 kbit/s lagged after an outage](thin-site-returns.md)
- [A linked peer that could not dial got no model](linked-peer-cannot-dial.md)
- [A member with a wrong address counted itself as dialable](own-wrong-address-passed-the-check.md)
- [A nearly finished copy was abandoned for a backup that only looked fast](resumed-backup-looked-fast.md)
- [A removed box filled its site's link with handshakes](removed-box-filled-a-thin-link.md)
- [A second replacement inherited the address from before the first](second-replacement-with-a-former-address.md)
- [A short outage multiplied a slow site's uploads](outage-multiplied-uploads.md)
- [A short pause of a relay made a slow site upload up to three vectors](paused-relay-tripled-an-upload.md)
- [A site behind NAT forgot its fleet's addresses when it rejoined](rejoining-site-forgot-addresses.md)
- [A slow site sent an update twice, or left its uplink idle](one-batch-on-a-slow-uplink.md)
- [A slow site was called unreachable, and its WAN bytes froze](slow-site-was-unreachable.md)
- [A slow site's batch extended the round for its own next batch](slow-site-extended-its-round.md)
- [A thin link is measured](unstated-thin-links.md)
- [A wrong address for the last dialable box stranded the fleet](wrong-last-address.md)
- [An upload that kept progressing timed out and restarted](upload-timed-out-while-progressing.md)
- [An uploaded batch missed round after round](uploaded-batch-missed-rounds.md)
- [Control traffic](control-traffic.md)
- [Control traffic of short rounds delays a slow site (reduced, still open)](control-traffic-delayed-a-slow-site.md)
- [Handshakes filled a thin link](handshakes-on-a-thin-link.md)
- [Lookups of a lost site's names blocked every dial](dns-timeouts.md)
- [No limit on inbound overlay links](inbound-link-limit.md)
- [Outbound-only sites](outbound-only-sites.md)
- [One timeout was taken for a wrong MTU](interrupted-black-hole-diagnosis.md)
- [Paths that drop only large packets](black-holes.md)
- [Several importers fetched the same chunks over a slow link](duplicate-imports-on-a-slow-link.md)
- [Slow links, and link rates that are missing or wrong](slow-links.md)
- [The control traffic of a thin site uses one link](thin-sites.md)
- [The dials of a large site congest its slow link (fixed for 13 peers at 128 kbit/s)](dial-storm-of-a-large-site.md)
- [The importers of a fast site divided the uplink of a slow majority](importers-divided-a-slow-uplink.md)
- [The lease of a thin site followed a moved box, and crashed every peer](thin-lease-followed-a-moved-box.md)
- [The uplink's rate is measured by a meter](uplink-meter.md)
- [Transport: mutual TLS on a non-blocking socket](transport.md)
- [Uploads that never finished](very-slow-uploads.md)
- [Votes that pass through a slow site delay a commit](votes-through-a-slow-site.md)

## Archive and retention

- [`export` replaced the last copy of an expired round](export-replaced-an-expired-round.md)
- [`restore-round 1-N` stopped at the first expired round](restore-range-stopped-at-an-expired-round.md)
- [A committed update was listed as rejected](pruned-update-outcome.md)
- [A damaged file hides the restored copy of its round](restored-round-behind-a-damaged-file.md)
- [A full archive kept the fences that a roster change needed to end](fences-on-a-full-archive.md)
- [A full disk refused the third copy of a round](full-disk-refused-third-copy.md)
- [A new `--keep-every` deleted the rounds that the old one had kept](new-keep-every-deleted-history.md)
- [A pending prune deleted a model after `ENOSPC` from an fsync](pending-prune-after-a-failed-fsync.md)
- [A refused prune deleted models](refused-prune-deleted-models.md)
- [A removal lost a round whose loss had been accepted long before](accepted-loss-outlived-the-repair.md)
- [A replica without the memory for the model kept rounds on every disk](short-replica-blocked-the-archive.md)
- [A restart while the archive was full made the stall permanent](restart-keeps-the-archive-full.md)
- [A round that a bare quorum had stored did not survive a minority](round-of-a-bare-quorum.md)
- [A round that was copied into a running peer was confirmed before it was durable](round-restored-into-a-running-peer.md)
- [An old round is lost with its 5 holders](all-holders-destroyed.md)
- [Erasure-code symbols of every round](erasure-code.md)
- [Full disks](archive-space.md)
- [Low disks moved every copy of a round into one site](low-disks-left-one-site.md)
- [No disk forecast after a higher `--keep-rounds`](forecast-after-a-higher-retention.md)
- [Periodic scans of the whole history blocked the event loop](scans-of-the-whole-history.md)
- [Pruning, placement under roster changes, and low disks](retention.md)
- [Repair, verification and load of the archive](archive-repair.md)
- [Some rounds had all 5 copies in one site](round-in-one-site.md)
- [`status` asked for a prune, and the fleet went on by itself](full-archive-before-the-cleanup.md)
- [The archive repairs of a site delayed its next round](repairs-delay-a-round.md)
- [The archive's periodic check grew with the history](archive-check-grew-with-the-history.md)
- [The rounds of pins, config changes and pauses counted as training](unchanged-rounds.md)
- [The symbols of a returning site delayed its next round](symbols-delayed-a-round.md)
- [With `--keep-rounds`, a destroyed minority took old records with it](retention-lost-records.md)

## Disks

- [A disk without free space kept the symbols of expired models](full-disk-kept-expired-symbols.md)
- [A failed deletion of a vector was never retried](failed-unlink.md)
- [A failed rewrite destroyed an update of store version 2](eviction-before-a-rewrite.md)
- [A low disk counted each hard link as a model](low-disk-counted-links-as-models.md)
- [A majority that could not store a model counted as a quorum](unwritable-rounds-counted-as-quorum.md)
- [A peer that restarted on a read-only disk served nothing](restart-on-a-read-only-disk.md)
- [A peer with a slow disk reported its rounds too late](slow-disk-delayed-reports.md)
- [A round was reported before the state file named it](report-before-state-write.md)
- [A transient EIO at a start fenced the fleet](read-errors-at-a-start.md)
- [A transient read error removed intact rounds for good](transient-read-errors.md)
- [A verification read the page cache](verification-read-page-cache.md)
- [A voted model that stayed unreadable stalled a bare quorum](unreadable-voted-model.md)
- [Fleets with the documented memory and disk](capped-memory-and-disk.md)
- [In `compact`, a damaged archive copy of an older round fenced the peer](damaged-checkpoint-fenced.md)
- [In `compact`, a peer filled its voting space with its own deltas](chain-filled-the-voting-space.md)
- [The origin of a quorum read that cannot catch up](quorum-read-origin-that-lags.md)
- [Disk: durable writes with many peers on one file system](disk.md)
- [One hung read blocked the deletion of rounds](hung-read-blocked-cleanup.md)
- [One unreadable file ended a peer's voting](unreadable-file-stops-peer.md)
- [Peers that restarted with space for fewer than 9 rounds kept the archive full](restart-below-the-working-space.md)
- [SIGTERM did not end a peer whose disk hung](sigterm-behind-a-hung-read.md)
- [Pins, config, the pause and signing keys](model-pins.md)
- [Replacing the model of a running fleet](model-replacement.md)
- [Server learning rate and momentum](server-momentum.md)
- [Retention as a setting](retention-setting.md)
- [The stable path](stable-path.md)
- [The working space was counted in model files and bytes](working-space-units.md)

## Arithmetic and update limits

- [`model set --file` with the fleet's own export dropped statistics](export-dropped-added-statistics.md)
- [A catch-up downloaded a delta of up to 8 models](catch-up-with-narrow-dtypes.md)
- [A delta of -0.0 stopped training](negative-zero-stopped-training.md)
- [A fixed bound on updates](max-update-norm.md)
- [A large count hides an oversized update](large-count-hides-oversized-update.md)
- [A large minority that grows slowly (open)](slowly-growing-minority.md)
- [A scale of ones was taken for a statistic](scale-taken-for-a-statistic.md)
- [A tied tensor diverged if its names had different kinds](tied-tensor-with-two-names.md)
- [A transposed copy of a tied tensor is rounded differently](transposed-tied-tensors.md)
- [Checked sums, and peers that compute or read wrongly](checked-sums.md)
- [Clipped updates of very different norms shared one factor](dissimilar-updates-shared-a-clip-factor.md)
- [Errors that the sample and the checksum missed](errors-in-few-values.md)
- [Faulty updates](faulty-updates.md)
- [Headers that the safetensors library refuses](header-validity.md)
- [Integer changes above 2^63](large-integer-deltas.md)
- [Late updates and statistics](late-statistics.md)
- [Ordinary updates of a large fleet were limited](limits-of-uneven-fleets.md)
- [Rounding of 16-bit tensors](sixteen-bit-rounding.md)
- [Statistics and tied tensors are declared](declared-kinds.md)
- [Statistics that start at zero](nameless-zero-statistics.md)
- [Tensors that are tied through their storage failed every trainer](tensors-tied-by-storage.md)
- [The errors of `compact` exceeded three promises](compact-error-above-half.md)
- [The manual misstated two rules of the arithmetic](two-rules-missing-from-the-manual.md)
- [The mean of equal integer deltas](inexact-integer-mean.md)
- [The momentum was dropped, or never ended](momentum-was-dropped.md)
- [Tied tensors diverged after a switch to `compact`](ties-diverged-in-compact.md)
- [Tied tensors that start constant](constant-tied-tensors.md)
- [Weights that one machine computed alone](unchecked-weights.md)

## Recovery and forks

- [`recover` did not wait for sites behind NAT](recovery-did-not-wait-for-nat-sites.md)
- [`recover` failed once the log of changes exceeded 8 MiB](recovery-with-a-large-change-log.md)
- [A damaged latest model made a recovery drop intact rounds](recovery-with-a-damaged-model.md)
- [A delta for a round that the operator had abandoned was accepted](delta-for-a-manually-abandoned-round.md)
- [A halted box reported a fork that a recovery had ended](halted-box-reports-a-settled-fork.md)
- [A lost box did not halt if the recovery enrolled its row again](reenrolled-box-does-not-halt.md)
- [A mistaken recovery halts the fleet through a wiped member](mistaken-recovery-halts-the-fleet.md)
- [A peer that had halted under an older release halted no other](halted-before-the-upgrade.md)
- [A peer that never started counted towards the quorum of a branch](absent-peer-in-the-quorum-of-a-branch.md)
- [A peer with a damaged state file abandoned too few rounds](fork-behind-missing-records.md)
- [A recovered site behind NAT ignored its seeds](recovered-site-ignored-seeds.md)
- [A recovery deleted the last copy of a round](recovery-deleted-the-last-copy.md)
- [A recovery expired an update in its last round](recovery-expires-an-update.md)
- [A recovery locked out peers that were connected through others](recovery-locked-out-running-peers.md)
- [A recovery lost the pinned round that every survivor served](recovery-lost-the-pinned-round.md)
- [A recovery made a revoked signing key valid again](recovery-restored-a-revoked-key.md)
- [A recovery succeeded, and its survivors stayed fenced](recovery-left-survivors-fenced.md)
- [A recovery that kept a voted `model set` reported a failure](recovery-with-a-new-format-reported-a-failure.md)
- [A recovery undid a removal without saying so](recovery-undid-a-removal.md)
- [A recovery went back behind a survivor's stored rounds](recovery-behind-stored-rounds.md)
- [A recovery's round was reported before it had 3 copies](recovery-round-without-three-copies.md)
- [A repeated attempt of `recover` removed a majority that it had seen running](repeated-recovery-removed-a-running-majority.md)
- [A returning majority never met survivors behind an undeclared NAT](undeclared-nat-hid-a-recovery.md)
- [A reused peer id hid the other branch](reused-id-hid-the-other-branch.md)
- [A round had no voters after the undo of a recovery](kept-proposal-without-voters.md)
- [A survivor from an older release never adopted the recovery](recovery-with-a-migrated-survivor.md)
- [A wiped survivor accepted a delta for an abandoned round](delta-on-a-wiped-survivor.md)
- [After a recovery on a full archive, the last rounds kept one copy](recovery-on-a-full-archive-left-one-copy.md)
- [An outbound-only site kept its own history for 10 minutes after its recovery was undone](undone-recovery-behind-nat.md)
- [An unfinished recovery spread an uncommitted round](unfinished-recovery-spread-a-vote.md)
- [An update for an abandoned round was committed after a recovery](recovery-kept-an-abandoned-update.md)
- [Joined new peers of a recovery waited for a survivor after a restart](joined-peers-waited-for-a-survivor.md)
- [Lost peers went on committing after they had reached the recovered fleet](lost-peers-did-not-halt.md)
- [`mv data/state data/abandoned` blocked the start without a cause](abandoned-directory-is-a-file.md)
- [No recovery was possible from the model of a pruned round](recovery-from-a-pruned-model.md)
- [Peers, records and updates that crossed a fork](crossing-branches.md)
- [Proving ancestry, and ending a fork](ancestry.md)
- [`recover --inventory` was refused for the stored `--max-staleness`](recovery-refused-for-max-staleness.md)
- [`recover` asked to abandon rounds that a restart would have kept](recovery-abandoned-replayable-rounds.md)
- [`recover` called the history complete while it abandoned rounds](recovery-claimed-a-complete-history.md)
- [`recover` counted the copies of a survivor that it locked out](recovery-counted-a-removed-holder.md)
- [`recover` did not list an old round whose surviving copies are damaged](recovery-omits-damaged-rounds.md)
- [`recover` did not list the lost records of pruned migrated rounds](recovery-omitted-lost-migrated-records.md)
- [`recover` did not list the lost records of pruned rounds](recovery-omitted-lost-pruned-records.md)
- [`recover` gave up round 0 although every box had its model](recovery-lost-round-zero.md)
- [`recover` locked out a survivor that could not open its store](recovery-locked-out-a-starting-survivor.md)
- [`recover` overwrote the last intact copy of the latest model](recovery-ignored-the-published-model.md)
- [`recover` was refused after a survivor's pause](recovery-refused-after-a-pause.md)
- [Recoveries have one total order](epochs.md)
- [Recovery from a lost majority](majority-recovery.md)
- [Rollbacks that another disk, or the directory itself, can show](rollbacks.md)
- [Rounds with two copies waited while others got their fifth](repair-order-after-a-recovery.md)
- [The documented loop exited or idled after `recover` had lowered its peer's round](client-loop-after-a-lowered-round.md)
- [The new peers of a recovery waited for every survivor](new-peers-need-every-survivor.md)
- [The order of an interrupted `recover` left peers frozen](late-freeze-order.md)
- [The proposal of an unfinished recovery was reported as a fork](kept-proposal-was-reported-as-a-fork.md)
- [The remedy for an interrupted `recover` destroyed acknowledged updates](frozen-peers-lost-updates.md)
- [The survivors deleted the last copies of a recent round](survivors-deleted-a-recent-round.md)
- [The wait for a recovery's copies withheld too much](recovery-withheld-too-much.md)
- [Two recoveries at once left the fleet frozen](rival-recoveries-left-a-freeze.md)
- [Two recoveries were ordered by their round numbers](rival-recoveries.md)
- [A returning majority never met the successors of a recovery's survivors](successors-never-met-the-lost-majority.md)

## Founding, restores and moves

- [A bind mount hid the source of a move](move-source-in-a-container.md)
- [A destroyed store fenced its successor](late-incarnation.md)
- [A failed `init` left a fleet behind](init-left-an-unsynced-fleet.md)
- [A moved fleet waited for ever](move-with-an-unstarted-member.md)
- [A peer that is cut off in its first download reports no round](cut-during-the-first-download.md)
- [A peer that started during a roster vote stopped reporting its round](start-during-a-roster-vote.md)
- [A power loss after a move emptied the moved files](moved-store-not-synced.md)
- [A re-imaged first roster founded the fleet again, unreported](second-founding.md)
- [A second founding that reuses an id stops the fleet](second-founding-with-a-reused-id.md)
- [A stale copy of a 0.2.4 store voted after the upgrade](old-move-sources.md)
- [An original that a copy had replaced under 0.2.4 voted after the upgrade](migrated-twins.md)
- [Forks while a store first registers](first-registration.md)
- [Founding a fleet, and unused directories](founding.md)
- [`prepare-move` as root left a state file that the service could not read](prepare-move-as-root.md)
- [`prepare-move` failed with a raw error on an unused directory](prepare-move-without-a-state-file.md)
- [Recognizing file-level restores](restores.md)
- [The status of a re-imaged box led to a second founding](status-of-reimaged-founders.md)
- [Two stores that were swapped during their registration both voted](swapped-stores.md)

## Roster changes and credentials

- [`evaluate` could change a plain tensor attribute for good](evaluate-changed-a-plain-tensor.md)
- [A box that restarted during a drain refused updates while it was cut off](drain-marker-taken-for-a-lock-out.md)
- [A change was reported as refused, and committed](refused-change-commits.md)
- [A committed enrolment ended with a bare ENOSPC](error-after-a-committed-enrolment.md)
- [A cut-off peer reported that the roster already had the values](unconfirmed-no-change.md)
- [A directory that no change had enrolled ran as another member](uncommitted-enrolment.md)
- [A drained peer completed the partial copy of an absent owner](partial-copy-during-a-drain.md)
- [A failed deletion was never repeated](failed-removal-not-retried.md)
- [A failed renewal left a peer that could not start](renewal-blocked-the-start.md)
- [A holder that was one roster version behind dropped its new pins](pins-of-a-lagging-holder.md)
- [A lagging peer acknowledged updates during the vote on its removal](lease-of-a-lagging-peer.md)
- [A large renewal request had an undocumented error code](error-code-of-a-large-renewal.md)
- [A lower heartbeat never committed with short rounds and a member off](heartbeat-change-with-short-rounds.md)
- [A note of two lines in the inventory was refused](inventory-note-taken-for-rows.md)
- [A peer that missed a prune of store version 3 blocked the removal of a dead box](missed-prune-blocked-a-removal.md)
- [A refused removal kept the archive full](refused-removal-keeps-the-archive-full.md)
- [A removal after an upgrade lost an update](removal-after-an-upgrade.md)
- [A removal counted a copy that its holder no longer pinned](removal-counted-unpinned-copies.md)
- [A removal did not finish behind two leaving peers](removal-behind-leaving-peers.md)
- [A removal did not hand over the records of pruned migrated rounds](removal-skipped-migrated-records.md)
- [A removal lost an acknowledged update](removal-lost-updates.md)
- [A removal lost the rounds of a link outage](removal-lost-rounds.md)
- [A removal missed a copy far from its ring entry](removal-missed-distant-copies.md)
- [A removal on full disks named answering peers as absent](hand-over-without-space.md)
- [A removal through a leaving box got no outcome](removal-without-an-outcome.md)
- [A renewal that filled the disk left a peer that could not start](renewal-on-a-full-disk.md)
- [A repeated renewal skipped the member that had been off](repeated-renewal-skipped-a-member.md)
- [A restart during the vote on a removal lost the handed-over rounds](pins-lost-in-a-restart.md)
- [A second retired directory with the same name and id failed the command](retired-directory-collision.md)
- [A signing key in use blocked its own revocation](key-blocked-its-revocation.md)
- [Accepted settings crashed or stopped the fleet](settings-that-stop-the-fleet.md)
- [After a refused removal, new rounds stayed in one site](refused-removal-stopped-archiving.md)
- [After a restart, a leaving peer confirmed a hand-over copy to its owner](hand-over-copy-after-a-restart.md)
- [An outbound-only site never rejoined after its dialable members were replaced](replaced-dialable-members.md)
- [Changing the roster](membership.md)
- [`cluster up` resumed the members of round 0](launcher-resumed-old-roster.md)
- [Credentials: revocation, renewal and the authorship of updates](credentials.md)
- [`members replace --output-directory` reset `api_address`](replacement-reset-addresses.md)
- [Each config change stored the config of all sites](config-patches.md)
- [No renewal was possible after `init` under a clock that was ahead](renewal-after-a-wrong-clock.md)
- [`recover` and `start` took running members for lost](commands-through-a-locked-out-peer.md)
- [Only the command enforced the limits of a change](limits-only-in-the-command.md)
- [Removed boxes acknowledged updates after they were locked out](lock-out-lapses.md)
- [Removing a box that does not answer](removal-checks.md)
- [Removing stopped holders one at a time lost a pruned migrated record](stepwise-removal-lost-a-record.md)
- [The pin of a removed site blocked a prune, and bad input gave tracebacks](pin-of-a-removed-site.md)
- [The removal of a box with a hung disk never finished](removal-of-a-hung-disk.md)
- [The removal of a site waited for an owner that was not drained](removal-waited-for-a-hung-owner.md)
- [The removal of a slow site never committed while the archive was full](site-removal-with-a-full-archive.md)
- [Three errors in the inputs of the roster commands](roster-command-inputs.md)
- [Two concurrent removals blocked each other on a full archive](concurrent-removals-deadlock.md)
- [Two gaps in the guards of the API token](token-guards.md)

## Upgrades and migrations

- [`upgrade` reported a timeout as a commit](upgrade-timeout-as-success.md)
- [A box never started after a release was deleted in part](partly-deleted-release.md)
- [A box never started after the release of its store was deleted](deleted-release-of-an-absent-box.md)
- [A command and a peer of different releases](command-formats.md)
- [A fleet that a newer command had changed could never be upgraded](legacy-changes.md)
- [A peer from a pruned round of release 0.2.4 catches up](unproven-rounds-set-aside.md)
- [A peer never started if only its running release had the trainer](trainer-only-in-the-running-release.md)
- [A removal of stopped peers lost a pruned migrated record without naming it](migrated-records-of-absent-peers.md)
- [A removed member could start a release whose upgrade never committed](order-of-an-uncommitted-upgrade.md)
- [A round of an older release without a record counted as equal](pruned-migrated-rounds.md)
- [A SIGTERM just before an upgrade's exec was discarded](stop-signal-between-event-loops.md)
- [An intact store was overwritten at the upgrade](failed-migration.md)
- [An upgrade accepted a release whose trainer cannot start](staged-release-with-failing-trainer.md)
- [An upgrade of a running fleet from the previous release](live-upgrade-check.md)
- [Commands called a peer of 0.2.4 "not a hubfleet API"](older-peer-called-no-api.md)
- [The command of 0.2.4 drops a fleet's list of statistics (open)](statistics-dropped-by-an-old-command.md)
- [Upgrading a fleet without a stop](fleet-upgrades.md)

## Trainers and adapters

- [`config set` could not lift the refusal of a Flower app](flower-default-config-was-checked.md)
- [`config set` replaced a Flower schedule, and weights were rounded](flower-config-and-weights.md)
- [`evaluate` left three kinds of changes in the module](evaluate-left-changes-behind.md)
- [A change in every round hid that trainers were dead](frequent-changes-hid-dead-trainers.md)
- [A faulty metric in small batches](faulty-metric-in-small-batches.md)
- [A Flower app without its pyproject.toml swapped layers](flower-without-project.md)
- [A Flower client with partial replies missed a replaced backbone](flower-replaced-backbone.md)
- [A Flower round in which every client declined was repeated for ever](flower-declined-round.md)
- [A Flower serverapp's seed reached every client](flower-server-seed.md)
- [A Flower strategy's config never reached the client](flower-strategy-config-omitted.md)
- [A metric name of 65 characters refused every update](long-metric-names.md)
- [A NaN loss stopped a Flower client from training](flower-nan-loss.md)
- [A parameter was declared as a statistic](parameter-declared-as-a-statistic.md)
- [A pause advanced a Flower app's schedule](flower-rounds-in-a-pause.md)
- [A restart subtracted a LoRA adapter from the frozen backbone](mode-change-altered-a-backbone.md)
- [A weight from an optional metric passed the Flower check](flower-optional-metric.md)
- [A wrapped Flower strategy lost round 0 and its config](flower-wrapped-strategy.md)
- [After `resume`, every box trained on the last paused round](training-on-a-paused-round.md)
- [An export made a box without a trainer "healthy, still training"](export-counted-as-a-trainer.md)
- [Any `evaluate` crashed a trainer with a read-only backbone](evaluate-wrote-to-a-mapped-backbone.md)
- [Every box trained on partition 0](flower-client-called-for-another-partition.md)
- [Flower apps are checked by their source code, and refused by default](flower-source-check.md)
- [Flower apps](flower-apps.md)
- [A NaN metric ended the documented loop](nan-metric-ended-the-loop.md)
- [A peer in an unusual environment](process-environment.md)
- [A trainer's child in another process group survived its timeout](trainer-child-in-another-group.md)
- [A trainer's children outlived a killed peer](trainer-children-survived.md)
- [An adapter's prefix made a valid metric name too long](prefix-invalidated-a-metric-name.md)
- [Colliding metric names in the adapters](colliding-metric-names.md)
- [`fit` runs again for one base round after a restart](fit-repeated-after-restart.md)
- [Flower strategies were refused for their sampling](flower-sampling-was-refused.md)
- [Means of more than 64 metric names](metric-names-per-round.md)
- [`memory_limit_mb` counted a mapped file on a tmpfs](memory-limit-counted-tmpfs-files.md)
- [Module versions in a state_dict](torch-module-versions.md)
- [One box with a bfloat16 module changed the fleet's frozen float32 tensors](narrow-module-rounded-the-model.md)
- [One error cleared a Flower client's state, and group_id was empty](flower-error-reply.md)
- [Ordinary input that was refused](ordinary-trainer-input.md)
- [Restarts after a NaN, and while idle](trainer-restarts.md)
- [The check of a Flower app replaced and deleted checkpoints](flower-check-changed-files.md)
- [The limit of a metric followed each site's median](metric-limit-per-site.md)
- [The metrics of a capped update lost their weight](metric-weight-of-a-capped-update.md)
- [The process that creates round 0](initial-model-process.md)
- [The source check missed three ways to change a Flower config](flower-hidden-rules.md)
- [The source check refused common logging code](flower-harmless-refusals.md)
- [The trainer kept its old site after `members update --site`](trainer-kept-its-old-site.md)
- [Trainer isolation](trainer-isolation.md)
- [Unsupported Flower clients](unsupported-flower-clients.md)
- [Valid Flower apps never contributed](flower-server-app-stops-training.md)
- [What `evaluate` may do in the adapters](evaluate-in-the-adapters.md)
- [Round 0 counted a LoRA adapter twice](initial-model-had-a-merged-adapter.md)

## HTTP API and client

- [A slow model download was aborted on every retry](slow-api-download.md)
- [A starting peer refused a valid update with 422](valid-update-refused-during-a-start.md)
- [Client timeouts and truncated headers](client-timeouts.md)
- [`Client` repeated an upload that the peer had refused](early-error-retried-for-ever.md)
- [Connections with unread responses escaped the connection limit](unread-api-responses.md)
- [Fairness of the API, and the memory limit](api-fairness.md)
- [Repeating a committed update's request gave 422 after a new layout](retry-after-a-new-layout.md)
- [The documented loop under faults](client-loop-under-faults.md)
- [Two slow clients abort each other in the last transfer slot](slow-clients-in-the-last-slot.md)
- [Two slow clients aborted each other's transfers without end](slow-clients-of-one-slot.md)
- [Unknown query parameters](unknown-query-parameters.md)

## Monitoring and commands

- [`audit` compared a peer that was ahead of its source with nobody](audit-of-a-peer-that-is-ahead.md)
- [A DNS timeout dropped the cached address](timeout-as-unknown-name.md)
- [A failing directory fsync blocked a start without a clear error](start-without-a-named-error.md)
- [A full stderr interrupted the commands](full-stderr-interrupted-commands.md)
- [A member that lacked one pin passed the memory check](lagging-member-passed-the-memory-check.md)
- [A part of the data directory that could not be written went unreported](partial-write-failures-unreported.md)
- [A peer that could not publish its model called itself healthy](own-disk-error-hidden.md)
- [A peer that lagged by ten rounds became a hub](lagging-peer-became-a-hub.md)
- [A periodic export failed for good](export-without-attribute.md)
- [A round named a healthy site, or none, for a dead site or a stopped majority](round-blamed-a-healthy-site.md)
- [A round with a large config could not be exported](export-with-a-large-config.md)
- [A site that restarted without its trainer was "healthy, still training"](site-without-a-trainer-was-healthy.md)
- [A site with full disks was called unreachable just after a commit](full-disks-shown-as-unreachable.md)
- [A trainer's NaN put a traceback into the log](nan-logged-a-traceback.md)
- [A trainer's progress bar corrupted log entries](progress-bar-in-log-lines.md)
- [Alerts in a total outage](alerts-in-a-total-outage.md)
- [An expiry raised no alert with one scraped peer per site](expiry-on-an-unscraped-peer.md)
- [`audit --all` waited for a paused peer in every round](audit-with-a-paused-peer.md)
- [`audit --fleet-directory` failed once a removed box's address was reused](audit-after-address-reuse.md)
- [`audit` asked only the last of two directories with one peer name](audit-of-directories-with-one-name.md)
- [`audit` checked nothing after `members replace --output-directory`](audit-after-a-replacement.md)
- [`audit` reported a round without holders during its prune](audit-during-a-prune.md)
- [`audit` reported lost rounds when its own source was lost](audit-lost-its-source.md)
- [`cluster up` stopped its peers although a quorum ran](launcher-stopped-survivors.md)
- [Checking the monitoring against injected faults](monitoring-checker.md)
- [Each retry of a rejected update raised the count of rejections](rejection-counted-again.md)
- [Explaining a stall without polling](monitoring.md)
- [`export` always failed if the peer's fetch took over 120 s](export-timed-out.md)
- [`export` replaced the last copy of a pruned round](export-replaced-a-pruned-round.md)
- [Full disks were reported as fences, and the advised recovery froze the fleet](full-disks-reported-as-fences.md)
- [`HubfleetNoQuorum` ignored peers that cannot vote](no-quorum-alert.md)
- [`HubfleetUpdateAging` fired in a healthy fleet with short rounds](false-aging-alert.md)
- [No critical alert fired while every scraped peer was fenced](alerts-without-a-round.md)
- [One missing round emptied `rounds` and `updates`](missing-round-failed-the-listings.md)
- [`status` said `healthy` just after a peer with a problem fell silent](healthy-while-a-peer-falls-silent.md)
- [`status` was `healthy` while a peer lagged by minutes](lagging-peer-was-healthy.md)
- [`status` was healthy for a second after each commit, despite a problem](problems-vanished-after-a-commit.md)
- [Over 64 metrics stopped a Flower client from contributing](flower-many-metrics.md)
- [The audit judged a fleet through a cut-off peer](audit-source.md)
- [The dashboard and `status` stated false things around a pause or a restart](dashboard-false-states.md)
- [The dashboard marked ordinary values, and missed an infinite loss](dashboard-marked-ordinary-values.md)
- [The dashboard omitted pins and rollbacks](dashboard-omitted-pins-and-rollbacks.md)
- [The empty round of a change counted as a round in which every trainer failed](change-rounds-in-monitoring.md)
- [The evaluator loop replaced an operator's pin with a worse round](evaluator-loop-overrode-the-operator.md)
- [The manual contradicted itself, and few of its examples ran in tests](manual-contradicted-itself.md)
- [The manual's evaluator loop rolled production back](evaluator-loop-rolled-production-back.md)
- [Which site and phase a round waited for](round-reports.md)
- [The export of a module with tied tensors did not load as documented](tied-export-did-not-load.md)
- [The list of expired updates was incomplete during a failover](expired-list-in-a-failover.md)
- [The local launcher and how rounds are measured](local-launcher.md)
- [The log called a failing disk repaired in every round](false-storage-event.md)

## Speed, scale and learning

- ["Down since" was minutes early, or named running boxes](outage-start-times.md)
- [8-bit batches](eight-bit-batches.md)
- [`error_bounds` understated a tensor with one changed value](errors-of-few-values.md)
- [`members add` printed a raw error for an incomplete admin directory](admin-directory-without-the-initial-model.md)
- [`members remove` timed out while its hand-over progressed](hand-over-hid-its-progress.md)
- [`recover` and `start` took a deferred dial for a stopped member](deferred-dials-counted-as-absence.md)
- [`sites` charged the earlier rounds of a moved box to its new site](moved-box-history.md)
- [A chain of deltas that spanned two formats rebuilt another model](chain-spanned-two-formats.md)
- [A damaged model was kept for readers that it could not serve](damaged-model-kept-for-readers.md)
- [A dashboard request crashed a starting peer](dial-before-the-listener.md)
- [A fifth fewer bytes at the same error](subtractive-dither.md)
- [A full hub lost shards that it had admitted](admitted-shards-found-no-space.md)
- [A hub verifies rounded shards in memory, on its event loop](shards-in-memory.md)
- [A minority's status named running peers as unreachable](quorum-read-in-phase-with-redraws.md)
- [A model of many tensors exceeded the documented memory](many-tensors-exceeded-the-memory.md)
- [A momentum close to 1 overflowed the codes of a short piece](subtractive-code-overflow.md)
- [A partition without a majority named no site](partition-named-no-site.md)
- [A peer refused to start with the documented memory](refused-at-the-documented-memory.md)
- [A peer that skipped a record wrote no surplus](skipped-record-left-no-surplus.md)
- [A relay's own update goes to the next relay](relay-updates.md)
- [A removal through the leaving peer reported too low a roster version](removal-reported-a-lower-version.md)
- [A replica kept copying an update after its owner had returned](further-copy-after-a-pause.md)
- [A rollback dropped a corrected statistic, also from the exports](rollback-dropped-a-statistic.md)
- [A round closes without its last percent](last-percent.md)
- [A rounded update exceeded `--max-update-norm` after a switch to `exact`](rounded-update-after-a-switch-to-exact.md)
- [A site missed the candidate's heartbeat after a change of its parent](new-parent-in-the-heartbeat-tree.md)
- [A slow coordinator never received the reports about itself](reports-queued-behind-the-shard.md)
- [A slow majority committed rounds faster than they left it](slow-majority.md)
- [A start hashed a damaged shared file once per round](damaged-shared-file-delayed-the-start.md)
- [A voter with memory for under two models stopped the fleet for good](short-voter-stopped-the-fleet.md)
- [Each change rewrote the whole log](logs-were-rewritten-whole.md)
- [Every peer of a site imported after an outage](every-peer-imported-after-an-outage.md)
- [Few sources left a link with a long round trip idle](few-sources-at-a-long-round-trip.md)
- [Four kinds of Flower app passed the check and trained another model](flower-rules-beyond-the-probe.md)
- [Hung disks in one site delay an acknowledgement (open)](hung-disks-in-one-site.md)
- [Leads from the tests of the faster round](leads-from-the-faster-round.md)
- [Misleading output of `status`, `sites` and `members`, and a counter that fell](misleading-command-output.md)
- [No ping found a starved hub or relay](starved-peers.md)
- [One flipped bit stalled a round of a bare quorum](changed-parent-in-a-bare-quorum.md)
- [One low median cost a slow site a whole upload](noisy-median-returned-a-slow-batch.md)
- [Outage times drifted, or took a wrong clock's error after a restart](outage-times-under-skewed-clocks.md)
- [Peers and commands after 100,000 rounds and 10,000 changes](long-history.md)
- [Release 0.5.0 on separate machines](streaming-on-4000-peers.md)
- [Runs of chunks in a small model](runs-of-chunks.md)
- [Six checks were wrong or too lenient](checks-that-trusted-too-much.md)
- [Slow API clients still aborted each other](preemption-lost-its-work.md)
- [Storing a round as a delta beside a checkpoint](checkpoints.md)
- [Streaming a batch by chunk](streaming-by-chunk.md)
- [The chunk format](chunk-format.md)
- [The CPU time of a box from its model to its update](update-passes.md)
- [The fixed cost of a round](fixed-cost-of-a-round.md)
- [The limit of denied dials hid a running member from a survey](lockout-limit-stopped-a-survey.md)
- [The limits on 1,000 peers](limits-on-1000-peers.md)
- [The metrics and `members` called running boxes absent](running-boxes-were-called-absent.md)
- [The roles of a large fleet](large-fleet-roles.md)
- [The running sums ignored the memory limit](sums-ignored-the-memory-limit.md)
- [The tail of a delta's spread](delta-spread.md)
- [The timing of the hand-ins](hand-in-timing.md)
- [The trial of another architecture ended a tie](trial-model-ended-a-tie.md)
- [The two fastest sites could not reach each other](two-sites-without-a-route.md)
- [Three coordinators passed a decided round among themselves](votes-after-an-abandoned-proposal.md)
- [Three rules that `spec/` lacked](spec-of-priorities-damage-and-gossip.md)
- [Three ways in which a failed root cost its site an upload or a round](second-uploads-after-a-failed-root.md)
- [Two warnings of `init` did not follow their bounds](warnings-from-the-bounds.md)
- [What a round costs each peer](per-peer-protocol-cost.md)
- [Encoded vectors, from the box to the hub](encoded-vectors.md)
- [Summing rounded batches as they arrive](running-sums.md)
- [CPU time, memory and writes of a box](cost-per-box.md)
- [What an input costs a relay and a hub](relay-costs.md)
- [Why acknowledgements and uploads wait](intake-waits.md)
- [Does anything but the archive grow?](soak.md)
- [Does the fleet learn as well as a central server?](learning.md)
- [Does `compact` learn as well as `exact`?](compact-learning.md)
- [Empty rounds raised the peak](peak-in-empty-rounds.md)
- [Fine-tuning a ResNet-18 on real peers](resnet.md)
- [Memory that failures kept](memory-of-failures.md)
- [Round speed on one machine](round-speed.md)
- [Simulating 4,000 and 10,000 peers](simulated-scale.md)
- [The main benchmark](main-benchmark.md)
- [The forecast of `init` and `members`](round-forecast.md)
- [Checking the compact precision](compact-checks.md)
- [The synthetic task](synthetic-task.md)
- [What the adapters and the API add to an update](update-costs.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes.md)
- [What the bug fixes cost on the main benchmark](speed-after-the-bug-fixes.md)

## Tests, checks and the code's structure

- [A stored fleet as a test fixture](store-fixture.md)
- [A sweep of fleets without a warning, for promises P4 and P5](sweep-of-deadlines.md)
- [Baseline](baseline.md)
- [Contradictions between the documents](document-contradictions.md)
- [Independent promise check](promise-check.md)
- [Leads from the independent tests of release 0.6.0](leads-from-the-tests-of-0.6.md)
- [Review of the checks that changed for release 0.6.0](review-of-the-checks-of-0-6.md)
- [The calibration of a link failed under load](link-measurement-under-load.md)
- [The promise check of the controls and the compact precision](check-of-the-controls.md)
- [The promise check of release 0.4.0](check-of-release-0-4.md)
- [Independent test of declared kinds and the bound on updates](independent-test-of-declared-kinds.md)
- [Independent test of founding, `start` and moves](independent-test-of-founding.md)
- [Independent test of slow uploads, repairs, read errors and `--acknowledgement`](independent-test-of-copies-and-disks.md)
- [Independent test of the adapters and the process environment](independent-test-of-the-adapters.md)
- [Independent test of the closing of keys](independent-test-of-key-closing.md)
- [Independent test of the order of recoveries](independent-test-of-epochs.md)
- [Independent test of the symbols](independent-test-of-symbols.md)
- [Independent test of NAT, upgrades and monitoring](independent-test-of-nat-and-upgrades.md)
- [Model check of the commit protocol](model-check.md)
- [One job per package, and standard names](package-layout.md)
- [One set of checks for the testbed and the promise check](shared-checkers.md)
- [Rare failures of two cluster tests](rare-cluster-failures.md)
- [Review of the checks that changed after 782c75e](review-of-changed-checks.md)
- [Runs on separate machines](separate-machines.md)
- [Scenarios that had become weaker](weakened-scenarios.md)
- [Scripted simulations that passed only on their seed](seed-dependence.md)
- [Tests that changed with store format 3](replaced-tests.md)
- [The caveats of release 0.2.4](caveats.md)
- [The duration of the test suite](test-suite-duration.md)
- [The lowest dependency versions](lowest-dependency-versions.md)
- [The new round on 4,000 real peers](round-of-4000-peers.md)
- [Where the time goes](where-the-time-goes.md)
- [Release 0.4.0 on separate machines](release-on-4000-peers.md)
- [From the announcement to the next hand-in](after-the-announcement.md)
- [From the announcement to the commit](record-template.md)
- [The simulator](simulator.md)
- [The table of scenarios](scenario-table.md)
- [The testbed](testbed.md)
- [Trial of the manual](trial-of-the-manual.md)
- [What can be deleted from `src/`](what-can-be-deleted.md)
- [Four limits that no fix can remove](limits-with-an-argument.md)
- [Checks that had been narrowed, and tests that failed now and then](restored-checks.md)
- [Leads that the independent tests of the fixes did not follow](leads-from-the-tests-of-the-fixes.md)
