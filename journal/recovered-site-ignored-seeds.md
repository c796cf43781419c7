# A recovered site behind NAT ignored its seeds

- **Found by** an independent test on real processes.
- **How it showed.** The majority had moved during the cut. With `seeds` written and all links up, both sides kept committing.
- **Cause.** Seeds were dialled only without a quorum or without a link to another member site. A recovered site has its quorum, and no other site.
- **Fix.** `LostPeerDialler` dials one seed with each lost member. The simulated operator gives no seeds while a lost member's address works, so that they hide no missing dial.
- **Cost.** One read of `seeds`, and at most one dial, per 2 heartbeats on such survivors.
- **Test.** `test_recovered_site_reaches_its_moved_majority_through_a_seed`.
