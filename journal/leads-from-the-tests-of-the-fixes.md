# Leads that the independent tests of the fixes did not follow

These come from reading, unless a run is named. None is confirmed as a bug, and none has a test.

| area | lead |
| --- | --- |
| Recovery | A stale copy at a former address may capture the dials of a site behind NAT until it stops, since a found address is kept while it answers. The simulator cannot run two copies of one peer |
| Recovery | `--abandon-newer-history` undoes a removal that its survivors missed, [as it now says](recovery-undid-a-removal.md). A store that rejoined under an earlier release can keep [a round without voters](kept-proposal-without-voters.md) |
| Symbols | A fleet that grows from 10 to 11 has no margin until the symbols arrive, which took 4 to 8 s in a run. A round that is lost for good may keep later surpluses until a disk is low, since a record counts incomplete peers and not rounds. A full disk cannot truncate one. These two cost only space |
| Rounds | After a restart of all peers, a second coordinator that missed the parent may exceed 600 s. In 2 of 13 rounds after two slow hubs, a run had 2 hubs instead of 4 |
| Flower | The serverapp's code before `start` runs twice, with its side effects. A median of an all-integer model may pass the check |

## Leads that are no bugs

| lead | why |
| --- | --- |
| If every trained round also has a change, `--max-staleness` never applies | From reading: the reference says that the rounds of changes do not count. `age_limit` still bounds the window, and the weight falls with each trained round |
| `BaseHashes` can cause one wrong 422 after a recovery | From reading: a client that has returned two models of one round cannot know which was trained. The other choice would include an update of an abandoned model. Nothing was acknowledged, and `base_record_hash` avoids it |
| A flipped bit in a cached parent, and the loss of the last spare peer in the same round | [A test](changed-parent-in-a-bare-quorum.md) has that case. The round waits for one stall timeout, far within P5, and the right model commits |
