# A wiped survivor accepted a delta for an abandoned round

- **Found by** reading the fix for [rounds that the operator abandons](delta-for-a-manually-abandoned-round.md), and reproduced in the simulator and on real processes.
- **Cause.** An update named its base only by a number that `recover` can use again, and a wiped store does not know what it has served.
- **Fix.** A model's response has its record hash, which an update can name as `base_record_hash`. `Client` does so. It is the record's hash and not the model's, since every peer has
  all record hashes, also while it is cut off.
  For requests without it, the freeze order names the first round that may be abandoned. From there on, a survivor that has lost its state file accepts only rounds whose model it has served again.
  That range ends at the latest round when its next update arrives: the box's trainer has then finished what it began before the wipe.
- **Cost.** On such a survivor, a program that takes the model from the stable path or another peer, and names no hash, gets 422 for its first base round. So can one whose peer restarts during that training.
  Neither happens if `is_history_complete` holds without a fork. A `Client` that returned an abandoned model, and got no answer to an update or skip for it, loses its first update for that number.
  The freeze order has a new field, in wire protocol 6.
- **Rejected.** A range of `max_staleness` rounds would lock the readers of the stable path out for a day. A `Client` that names its latest download would be misled by an evaluation during the training.
- **Impossible.** Without the hash, the request is that of a correct trainer once another program on the box has downloaded the current model, or has submitted an update in an earlier round.
  The same holds for a store that was rolled back without a trace, or wiped after the recovery. An independent test showed the former on real processes.
  Such a store has the files of any lagging survivor, so a refusal would also hit the correct programs of every restarted survivor. That was not built.
- **Tests.** tests/simulation/test_abandoned_deltas.py, of which two cases are expected to fail, and `test_client_names_the_abandoned_model_that_it_trained_on`.
