# A model above the boxes' memory stopped the fleet for good

- **Found by** three independent tests. `model set --file` with 120 MB under a limit of 1,000 MB committed, and every peer then exited at every start, so no rollback or recovery could run.
- **Cause.** The change was admitted by disk space only, and the start-up check of the memory also ran for a committed layout, where its error ends the process.

## Fix

**Admission.** Before the upload, the asked peer collects every member's limit, and applies the arithmetic of a start. A file is refused if any member that answers is short, since that box would stop training.
A rollback needs only a quorum. The refusal names the boxes. A peer that could not follow a model does not stage it, so members that missed the question cannot make up the quorum.

**No exit.** Only a fleet that has never replaced its model refuses to start. Otherwise the peer stays up, and does what its memory allows:

| spare memory, in models | the peer |
| --- | --- |
| 7 | does everything |
| 4 | follows the rounds and votes. It runs no trainer, answers an update with 503, is no hub, and reports the shortage as `trainer_error` |
| 2 | fetches, publishes and archives only whole models, such as a replacement that a quorum has voted for |
| less | loads no model of that size, also after a rollback. It still votes for a model on its disk, and for a smaller replacement |

Rule S3 is unchanged: a vote needs the verified model on the disk, and a replacement needs only the parent's record.
A fleet of 5 real processes that the previous code had stopped in this way started under the same limit, reported the shortage, and committed `model set --round`.

| option | result |
| --- | --- |
| Check in the vote, or in `Ledger.advance` | Wrong: a chosen record must commit, and a committed one must replay |
| Start as usual, with one transfer slot | Not enough: with a model well above the limit, the first allocation ends the process |

## Elsewhere

The disk check compared only the file's size, and now also the vector's, which is larger for narrow dtypes. The upload was read into memory before any check, and now follows the admission.
The trainer's own memory is not checked: it is a separate process, whose failure the peer survives.

## Cost

One field in the answer to the admission. A box that is short blocks a larger file until it is stopped, removed or given more memory.

## Tests

`tests/simulation/test_model_memory.py`, for which each simulated machine has a memory limit, and `test_peers_without_the_memory_for_the_model_stay_up_roll_it_back_and_refuse_it_again`.
