# Forks while a store first registers

**Found by** the model spec/founding.pml, which suggested the first and had excluded the second. The third came from reading the fix of the second.

| symptom | cause | fix |
| --- | --- | --- |
| Of 5 peers, two new ones register. One saves the other's entry, is re-imaged, and claims again before the third writer has saved. The registered peer is later re-imaged, and votes twice. | The origin counted an answer whose store was gone. A listed peer that loses its store draws an incarnation, which another writer reports, but a peer that no record lists comes back unnoticed. | Such a peer counts only if the same process answers the next generation too. At one instant the whole quorum then had the entry. |
| A store is claimed, and prepared for a move or set aside before its registration. The box is re-imaged and votes, and the first store returns and votes again. | Both have incarnation 0. | A registered store saves its **activation**, and registers that bit before it votes. An inactive store that meets the bit is fenced. The bit is announced only after it is saved, so a crash causes no fence. |
| The destination of a move stops just after it has drawn its incarnation. The source is started instead and votes, and the destination returns. | Both drew the same number, and the destination's random bits could be higher. | An inactive store starts as a moved one again. It keeps its incarnation, and is fenced by any other of that number. |

**Cost.** Store version 4. A first start takes further generations and one more write of the state file. A restart of a listed peer takes none.

Two stores of one peer could still pass for each other, until each got [a claim id](swapped-stores.md).

**Tests.** The mutations `NO_CONFIRMATION` and `NO_ACTIVATION`, tests/unit/core/test_quorum_read_tally.py and tests/simulation/test_registration.py.
