# Repeated outages kept a stalled relay

- **Found by** a review of [the fix for short outages](outage-multiplied-uploads.md), and shown in the simulator with a relay whose upload never starts.
- **How it showed.** The site's link alternated between 14 s down and 10 s up. Its updates were not included in 8 such cycles.
- **Cause.** Each outage restarted the timeout of 13 s after which an owner leaves a relay without progress.
- **Fix.** An outage restarts it once after each progress. Further outages only stop it.
- **Cost.** An intact relay that makes no progress between several outages is left too, and its updates are then uploaded more than once.
- **Test.** `test_owner_leaves_a_stalled_relay_between_repeated_outages`. The stall was not produced on real processes.
