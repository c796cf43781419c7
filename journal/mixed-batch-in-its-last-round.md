# An oversized update expired behind the upload of its mixed batch

- **Found by** a review of [the last round's wait](last-round-acknowledgement.md). At 200 s per upload, the third upload passed the latest close.
- **Cause.** The coordinator saw a batch's norms only after its upload. So the site finished a batch that was then returned, before it sent the ordinary updates and the oversized one.
- **Fix.** An upload in its last round announces its manifest, once per plan. When only announced batches are missing, or at the close time, the coordinator computes the limits and separates the unusual updates.
  The relay cancels a sum in transit that has one.
- **What failed.** The announcement alone: the relay dropped only received batches of several updates, and finished its own sum.
  Separating without returning the accepted batches at once: their senders learn of a return only through a change of the plan, so their updates expired.
- **Cost.** One more manifest for such an upload, and at most one computation of the limits per request timeout. Two uploads must still fit into P5.
- **Test.** `test_update_that_is_resent_for_clipping_in_its_last_round_is_included`.
