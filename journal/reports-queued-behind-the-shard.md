# A slow coordinator never received the reports about itself

- **Found by** CI: `test_replica_whose_reply_is_retransmitted_for_over_a_request_timeout_is_listed` found its lagging peer 20 s further behind than before, 1 s from a breach of P4. All figures are simulated.
- **How it showed.** The peer on 50 kbit/s coordinated round 4, and was a hub again in round 6. The fleet committed 3 rounds in 44 s, two of them empty.
- **Cause.** Both other sites found that hub overdue after 5 s. Each sent its `ReportSlowHub` on the connection that its shard filled, where it timed out. So no verdict followed, which
  [an earlier entry](coordinator-behind-since-its-election.md) had left untraced.
- **Fix.** A report about the coordinator takes a new connection if the pooled one carries a payload. The verdict comes 6 s after the fault, and the fleet commits 20 rounds in the first 40 s, instead of 2.
- **What failed.** A sender's measured upload time includes its wait for a slow hub, and so extends its next deadline. Omitting that measurement gave no second report, since requests to the slow hub also delayed the sender's other shard. It is not kept.
- **Cost.** One handshake per reporting relay and plan. **Test.** That test, unchanged.
