# Leads that the independent tests of the fixes did not follow

These come from reading, unless a run is named. None is confirmed as a bug, and none has a test.

| area | lead |
| --- | --- |
| Recovery | A returning majority may never meet survivors behind an undeclared NAT. A stale copy at a former address may capture the dials of a site behind NAT |
| Recovery | `--abandon-newer-history` undoes a removal that its survivors missed, [as it now says](recovery-undid-a-removal.md). A store that rejoined under an earlier release can keep [a round without voters](kept-proposal-without-voters.md) |
| Symbols | A fleet that grows from 10 to 11 has no margin until the symbols arrive, which took 4 to 8 s in a run. A peer that skips a round may write no surplus. A round that is lost for good may keep later surpluses for ever. A full disk cannot truncate one |
| Changes | `members remove` through the leaving peer may record too low a roster version if a pin overtakes it. A member that is one version behind answers the memory check as unlimited. A refused prune may revive on full disks |
| Changes | If every trained round also has a change, `--max-staleness` never applies. `spec/` does not model the priorities of changes, or [a survivor's damaged round](recovery-left-survivors-fenced.md) |
| Updates | A lone box's pending update is rounded twice if a peer joins its site. `BaseHashes` can cause one wrong 422 after a recovery |
| Rounds | After a restart of all peers, a second coordinator that missed the parent may exceed 600 s. In 2 of 13 rounds after two slow hubs, a run had 2 hubs instead of 4 |
| Flower | The serverapp's code before `start` runs twice, with its side effects. A median of an all-integer model may pass the check |
| Checks | The testbed trusts a record's `unchanged_round_count` up to its true value. The promise check excuses a lost momentum after any outage |
