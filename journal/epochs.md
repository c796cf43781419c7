# Recoveries have one total order

## The problem
A peer that was shown a signed recovery had to decide whether to halt for good. It inferred the operator's intent from the sender, from whom the recovery removed, and from whom its own roster
had removed. [Rival recoveries](rival-recoveries.md) records two regressions of those rules, and three known issues were left:

- Lost peers that reached only a new member of a later recovery went on committing.
- A [mistaken recovery](mistaken-recovery-halts-the-fleet.md) halted a whole fleet for good through one wiped member.
- A wiped member halted for good if it first met an abandoned recovery.

The first wants a peer to obey more, and the second less, on the same evidence. So no further inference could end both.

## The decision
Make obeying cheap, and then always obey. A peer below the highest recovery that it has verified is suspended: it keeps its data and answers the survey, so one more command reverses the effect.
The order only stops peers; which rounds continue is always the choice of a command. The rules are in [the manual](../docs/runbooks.md#a-peer-is-suspended).

The cost: a mistaken recovery now also stops a fleet that used to ignore it. The admin directory's record of the newest roster refuses the usual form of that mistake. Suspended peers also keep dialling, which halted
ones did not, so a lost majority that runs costs the members handshakes until it is switched off.

## Options
| option | result |
| --- | --- |
| Adopt any ledger above the peer's own epoch | A survivor moves aside rounds that the highest recovery keeps (`ADOPT_ANY_HIGHER_EPOCH`) |
| End a fence with any new epoch, or pass freeze orders on | A peer that was wiped after its vote in that epoch votes again (`GOSSIP_ENDS_FENCE`, `GOSSIP_FREEZE_ORDERS`) |
| Order by the clock alone | After one command with a clock ahead, the peers ignore every later one (`ORDER_BY_CLOCK`) |
| Order by generation, round and id | The freeze order must name the epoch before the round is known. The round now orders only the recoveries that have no generation |
| Send the signed recovery on every connection | Not built: it has 3 bytes for each removed id, so 6 KB after 2,000 lost peers, for ever. Members exchange the epoch, and only a lower one or a non-member gets the recovery |
| A freeze as a kind of fence, as before | It hid whether the store was intact, so a repeated command could not prove the history complete. The freeze now only marks a fence that exists |
| Install a kept proposal and then the recovery, as before | A crash in between left a ledger that ended in an uncommitted record, without its ballot. Since `recover` now also runs beside a returned majority, that record could have replaced a committed one. The ledger now skips it |

## What the model added
`spec/epochs.pml` has 0.3 to 1.6 million states in the tested configurations. Two larger ones were searched once, before the last mutation was added, without an error: two commands with two proposals and a wipe (10.9 million states, 124 s), and two commands with a
new peer and a wipe (10.3 million, 269 s).

The first rules fenced a peer only if it abandoned rounds. That is not enough. A wiped member can end its fence with a lost majority that commits exactly the proposal which the recovery has kept. It then enters the
recovered epoch without a conflict, and votes where it has voted before (`REPLACED_STORE_STAYS_UNFENCED`). So a store that has replaced another is fenced in any epoch that did not freeze it.

The model's first counterexample was its own error: a founder fetched the kept proposal from a new peer, which real peers refuse.

## What the simulator added
Of the first 150 seeds with recoveries (274 installed), 2 ended without a working fleet:

- Seed 800002089. A member was frozen on a branch that had locked out the asked peer, so it sent no report. With the operator's clock behind, the next recovery was below that freeze. The member never rejoined, and no
  further command was allowed. The model had missed it, since its final command took the highest epoch unconditionally. A denial now names the epoch that its sender waits for (`DENIAL_OMITS_EPOCH`).
- Seed 800003229. A copy that a first recovery had unfenced, and that never registered, was fenced again after a second. The rule for such copies now refers to the latest recovery.

With both fixes, 150 further seeds (251 recoveries, 101 of them with new peers) had no violation.

## Wrong guesses
- Deleting the halting rules was expected to remove 250 lines. The exchange, the migration and the messages took as many, so the source did not shrink.
- The freeze order kept its round limit against replays, but a fleet that still commits would pass it before the order arrives. The limit is now exact only if the recovery removes members.
- The first random runs installed 0.8 recoveries a seed, since most commands were rightly refused. With every fault enabled and more of them, it is 1.8.

## Measured
On 7 real processes with 1 s rounds, on a loaded machine, in one run: a majority was suspended 1.6 s after the peers of a mistaken recovery started, the correcting command took 1.4 s, and all 7 were then in one history
with the majority's rounds. Stores that release 0.3.0 had frozen resumed after one command of 1.1 s.

## Updates after a recovery
A recovery uses round numbers again, so a delta must be matched to its base. Peers guessed that from the models that they had served since a start, which [another program's download, a snapshot or a later wipe
defeated](delta-on-a-wiped-survivor.md). Only the submitter knows its base, so `base_record_hash` is required once the history has a recovery. Requiring it always would break every existing `curl` client, and requiring
it only for the reused numbers needs a bound that a wiped peer lacks.
