# A recovery lost the pinned round that every survivor served

- **Found by** an independent test.
- **How it showed.** 5 of 9 peers were lost, which were the holders of the pinned round. `recover` listed that round as missing, although each survivor had it at the stable path.
  A new box then never got `data/model.safetensors`, while `status --check` said `healthy` on every box.
- **Cause.** A box serves a pin from the stable path and keeps no copy in its store, so it had the model without the record. The recovery looked only at the stores, and the diagnosis ignored the served round.
- **Fix.** A box keeps the pinned round's record in `data/pin.record`, and adds it after an upgrade. If a pinned round is missing, the recovery has a survivor verify both files against the record hash
  of the continuing branch and archive them, by the request that already restored round 0. The repair then spreads the copy. `status` names each peer that has lacked its pinned round for 60 s.
- **Rejected.** A stored copy on every box costs a model per box, and the archive would release it as surplus. A record in `rounds/` would be deleted as obsolete.
  `model.json` is read by users' programs, and lacks the chunk digests.
- **Elsewhere.** The latest round was already restored from the stable path. Without a recovery, no minority takes a round's last copy and its symbols.
- **Cost.** One record per box, written once per pin and read once per round. A pin that takes over 60 s to arrive makes the status `degraded` until then.
  A round whose record was lost before the upgrade stays missing.
- **Tests.** `test_recovery_keeps_a_pinned_round_that_only_the_stable_paths_have`, `test_recovery_archives_no_overwritten_stable_path` and `test_peer_is_named_once_it_has_lacked_its_pinned_round_for_the_catch_up_limit`.
