# A pending prune deleted a model after `ENOSPC` from an fsync

- **Found by** simulator seed 710001150 at f7165bb, the only failure in 1,000 fresh seeds. Round 3 fell to 2 copies while the operator's prune of it could not commit.
- **Cause.** The checker was wrong. A peer whose write fails for lack of space may act on a signed prune, and fsync(2) is where NFS and thin volumes report that. The checker allowed it only after a failed write or a limited capacity.
- **Fix.** It also allows it on a disk that has returned an injected `ENOSPC` or `EDQUOT`. With that, the seed passes at f7165bb. The product is unchanged.
- **Tests.** `test_pending_prune_deletes_only_if_an_fsync_reports_a_lack_of_space`. The test after it shows that a deletion after `EIO` is still a violation.
