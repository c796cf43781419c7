# An uploaded batch missed round after round

- **Found by** a trace of the promise check's `slow_upload_outages`. A batch whose chunks were all on their holders missed 14 rounds of 3 s in a row, and one inclusion took 98 s.
- **Cause.** Under each new plan, the sender first asked the holders again, and then submitted. Behind its own uploads each request took a second, and a lagging peer also gets the plan late.
- **Fix.** If the batch has missed two rounds, and its holders have confirmed every chunk within 10 s, it is submitted to a new round at once, while they are asked again.
- **What failed.** Doing so after one missed round: `slow-site-stated-rate-too-high` then included 8 batches instead of 9. That row is also sensitive to other small changes of timing.
- **Cost.** One more submission per round for such a batch. A holder that has lost the chunks in those seconds causes a failover.
- **Still open.** The scenario passed 3 of 6 runs with that first variant, and the others had 68 to 73 s. Before it, 5 of 7 passed, and the others had 97 and 98 s. So these runs show no higher pass rate.
  The site submits as fast as it can upload, so each resent shard adds to its backlog. Newer batches also overtake an old one whose connections get a small share of the link: one upload took 52 s instead of 11.
  A strict order in the pacer was not built, since one slow holder would then stop all other uploads.
- **Test.** `test_uploaded_batch_enters_a_round_that_is_shorter_than_two_requests`.
