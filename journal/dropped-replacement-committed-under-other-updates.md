# A dropped `model set` could commit its model under another round's updates

- **Found by** a review, and reproduced on the state machine only.
- **How it showed.** A successor inherits a candidate delta, and waits for its inputs. A replacement is accepted, reported by a quorum that is never live at once, and dropped.
  The inputs then arrive, and the reports of the replacement count for the delta. The record had the replacement's model, 7 batches and no change, so 7 updates were `committed` without being in the model.
- **Cause.** The candidate, its inputs and its reports were separate attributes of `Round`, and only one of the two methods that set the candidate cleared the reports.
- **Fix.** They are one object, `_Candidate`, with the exported chunks and the start time. Before a proposal, `Round` asserts that a whole model comes with its change, and that a round without a delta has that model or its parent's.
  Every simulation checks both. Three scripted tests had let a quorum report another model for an empty round, and now report the parent's.
- **Elsewhere.** `RoundContent` holds its own shards, and the disseminator's `_CandidateState` its own result.
- **Cost.** None.
- **Test.** `test_reports_of_a_dropped_replacement_do_not_count_for_an_earlier_candidate_delta`.
