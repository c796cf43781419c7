# Tied tensors diverged after a switch to `compact`

**Found by** an independent test. A fleet of release 0.3.0 with tied tensors followed the changelog to `--precision compact`. After 10 rounds, 12,775 of 12,800 tied values differed, and nothing had said so.

**Cause.** That release could not declare a tie. Equal deltas keep the copies equal in `exact`, but `compact` rounds each on its own.

**Fix.** The switch reads the latest model, and refuses if rounded tensors have the same values, in any order, without being one declared tie. It names them. `model set --file` declares the ties, and `--allow-untied` says that they are separate.

| option | result |
| --- | --- |
| Round equal tensors alike | The step belongs to a tensor's part of a chunk, and a hub has only its shard |
| Tie them at the switch | Stored kinds never change, and a wrong guess would refuse every later update |
| The same check in `init` and `model set` | Untrained layers are often deep copies, as in `torch.nn.TransformerEncoder`. These can declare their ties, and the manual says that nothing else is tied |

Constant tensors are ignored, as are views that overlap only in part.

**Cost.** The switch downloads one model from the command's peer, and sorts its tensors.

**Test.** `tests/cluster/test_undeclared_ties.py`.
