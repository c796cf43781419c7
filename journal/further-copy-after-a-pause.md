# A replica kept copying an update after its owner had returned

- **Found by** `test_site_returns_to_its_relay_after_a_pause`, when [streaming](streaming-by-chunk.md) shifted its timing. A slow site sent 1.82 vectors where 1.3 are allowed (simulated).
- **Cause.** The owner was paused for 8 s, so its replica searched for another peer. The owner offered its update again 4 s before the copy began, but nothing ended the repair, which shared the uplink with the site's batch for 260 s.
- **Fix.** The repair ends once the owner has offered the update in two consecutive intervals. One offer is not enough, since an owner whose own copy is insufficient makes one too, and would abort a slow repair for ever.
- **Elsewhere.** A copy for a removal must not end that way, and does not. The owner's own copy to another site already returns to its relay.
- **Cost.** A timer during a repair.
