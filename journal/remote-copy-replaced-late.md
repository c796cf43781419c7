# With `remote`, a lost copy was replaced too late

- **Found by** an independent test. The site with the second copy was destroyed, and 20 s later the owner's disk. The update was lost, although P3 promises a new copy within 7.5 heartbeats.
- **Cause.** The owner took a neighbour in its site only after its search for another site had failed. That search has one request timeout after another, and more for a site behind NAT.
  A first fix shortened the search, which passed that case with 13.6 s of 15. Random partitions of 12 real peers still left single copies for 9.4 to 11.7 heartbeats, in 6 of 42 trials.
- **Fix.** A task beside the search watches the promise itself. Once no peer has confirmed the update or a block of it for 6 heartbeats, it copies the update to a linked peer. That copy acknowledges nothing.
- **Rejected.** A copy to a neighbour at the first failed offer. The neighbour relays what it holds, so the loss of one hub would cost each of its senders a further upload.
- **Result.** 38 of 39 such trials took at most 6.3 heartbeats. In the other, the only peers on the holder's side were behind NAT, so that it could not dial them, and it took 15.1.
- **Elsewhere.** A replica already asks all candidates at once. With `site`, the neighbours come first.
- **Cost.** A further upload of an update whose replacement has made no progress by then.
- **Test.** `test_owner_gets_a_second_disk_within_the_promised_time_while_requests_time_out_in_turn`.
