# The running sums ignored the memory limit

- **Found by** a review, for the [capped runs](capped-memory-and-disk.md). A hub and a relay could each take 220 MiB, whatever the box had. With a model of 16 MB, the manual's memory is 247 MB. No capped run was killed for it: the relays of a backlog's base rounds differ, so the worst had 180 MB.
- **Cause.** The budget was a constant, and the check at the start left it out.
- **Fix.** Each role gets at most half of what the limit leaves beside the four buffers of a round. That is 1.5 models at the documented size. Further inputs are decoded again when their sum is due, as they were beyond 220 MiB.
- **Rejected.** No sums at the documented size: it would slow every box that follows the manual.
- **Remains.** The sums share that memory with the API's three transfer slots, so a box that is hub and relay, and serves all three at once, can still exceed the limit by calculation.
  Measured sums of 1.75 models make that 8.75 of 7 (`test_sums_fit_beside_a_round_and_the_api_transfers_in_the_documented_memory`, expected to fail). A budget that both draw from was not tried.
- **Cost.** A box with less than 440 MiB beyond a round decodes some inputs twice. Not timed.
- **Test.** `test_sums_fit_beside_a_round_in_the_documented_memory` saw 2.2 models before.
