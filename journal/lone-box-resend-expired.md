# A hub's death expired the update of a one-box site during its resend

- **Found by** an independent test of the round's deadlines, on an unstated uplink of 400 kbit/s. The last round closed at 63% of the resend.
- **Cause.** Only the upload of shards reported its progress to the coordinator. A lone box sends a whole copy instead.
- **Fix.** A copy to another site reports it too, for a repair as well. An own update that has never had a second copy does not, so it holds no round open.
  One that was loaded from the disk counts as acknowledged: a further independent test showed the expiry after a restart of the owner.
- **Cost.** Such a last round is longer, up to the latest close.
- **Test.** `test_last_round_waits_for_the_new_copy_of_a_lone_box_whose_holder_has_stopped`.
