# A pending prune deleted a model after `ENOSPC` from an fsync (open)

- **Found by** simulator seed 710001150 at f7165bb, the only failure in 1,000 fresh seeds. Round 3 fell to 2 copies while the operator's prune of it could not commit.
- **Cause.** A peer whose state write fails for lack of space deletes one model that a signed prune releases, even if `statvfs` shows space, since a quota looks like that. Here the injected fault gave `ENOSPC` for every fsync.
- **Not settled.** The operator had ordered that deletion, so the checker may be too strict. Neither it nor the product was changed. The seed has no test, since any change of timing moves it.
