# A batch that returned to its relay was rounded twice

- **Found by** an independent test of the [return to a paused relay](paused-relay-tripled-an-upload.md). After a pause of 3 s, a round's error was 0.531 of its change, against 0.449 without the pause.
- **Cause.** The peer that bypassed the relay had rounded its batch with the coarse step for the uplink. It handed that encoding to the relay, which summed it with a later update and rounded with that step again.
- **Fix.** For the relay, the peer encodes the batch again from its inputs, like any sum inside a site. It does so only at its first offer.
- **Rejected.** A relay that forwards a coarse batch unchanged. Its other inputs would need a second upload.
- **Elsewhere.** An update that returns to a relay has the step of an update. The update of a box that is alone in its site has the coarse step, and would get it twice if a peer joined that site while it is pending.
- **Cost.** One more encoding during a bypass of a relay that has not missed a liveness check.
- **Test.** `test_batch_that_returns_to_a_paused_relay_gets_the_step_of_a_site_once`, which had 0.58 without the fix.
